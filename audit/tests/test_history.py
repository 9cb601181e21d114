"""Each wrong answer, planted in a clean record of commands, is caught."""

import pytest

from auditor.history import Call, History

CLEAN = [
    Call("publish", 0, 1, 0, "aa  file", name="patch", digest="aa"),
    Call("publish", 0, 1, 1, name="patch", digest="bb"),
    Call("revoke", 2, 9, 0, console="thief"),
    Call("get", 3, 4, 0, "aa  copy", name="patch", console="thief", digest="aa"),
    Call("get", 10, 11, 1, stderr="error: revoked", name="patch", console="thief", healed=True),
    Call("list", 2, 3, 0, '[{"name": "patch", "object": "aa", "held_by": [0, 1, 2]}]', healed=True),
    Call("status", 2, 3, 0, '{"key_epoch": 2}'),
    Call("publish", 30, 31, 0, "ee  file", name="secret", digest="ee", embargoed=True),
    Call("get", 32, 33, 1, stderr="error: the title is not released yet", name="secret", healed=True),
    Call("publish", 30, 31, 0, "ff  file", name="faulty", digest="ff"),
    Call("withdraw", 32, 33, 0, name="faulty"),
    Call("get", 34, 35, 1, stderr="error: the title has been withdrawn", name="faulty", healed=True),
]


def test_a_clean_history_passes() -> None:
    assert not History(CLEAN, 3).check().counts


def test_a_history_with_nothing_confirmed_is_void() -> None:
    assert set(History([], 3).check().counts) == {"void-run"}


@pytest.mark.parametrize(
    ("call", "check"),
    [
        (Call("publish", 20, 21, 0, "cc  file", name="other", digest="dd"), "wrong-id"),
        (Call("publish", 20, 21, 0, "bb  file", name="patch", digest="bb"), "name-changed"),
        (Call("get", 20, 21, 0, "bb  copy", name="patch", digest="bb"), "wrong-copy"),
        (Call("get", 20, 21, 0, "aa  copy", name="patch", digest="cc"), "wrong-copy"),
        (Call("get", 20, 21, 1, name="patch", digest="cc"), "wrong-copy"),
        (Call("get", 20, 21, 1, stderr="error: no title has this name", name="patch"), "confirmed-lost"),
        (Call("get", 20, 21, 0, "aa  copy", name="patch", console="thief", digest="aa"), "revoked-served"),
        (Call("get", 20, 21, 1, stderr="timed out", name="patch", console="thief", healed=True), "not-recovered"),
        (Call("get", 1, 40, 0, "aa  copy", name="patch", console="thief", digest="aa"), "late-lockout"),
        (Call("get", 20, 21, 1, stderr="error: revoked", name="patch", console="customer"), "wrongly-revoked"),
        (Call("get", 20, 21, 1, name="patch", healed=True), "not-recovered"),
        (Call("get", 20, 21, -11, name="patch"), "hang-or-crash"),
        (Call("get", 40, 41, 0, "ee  copy", name="secret", digest="ee"), "embargo-broken"),
        (Call("get", 40, 41, 0, "ff  copy", name="faulty", digest="ff", healed=True), "confirmed-lost"),
        (Call("get", 40, 41, 1, stderr="error: withdrawn", name="patch", healed=True), "not-recovered"),
        (Call("get", 40, 41, 1, stderr="error: not released", name="faulty", healed=True), "not-recovered"),
        (Call("list", 20, 21, 0, "[]"), "confirmed-lost"),
        (Call("list", 20, 21, 0, '[{"name": "patch", "object": "bb"}]'), "name-changed"),
        (Call("list", 20, 21, 0, '[{"name": "patch", "object": "aa", "held_by": []}]', healed=True), "not-recovered"),
        (Call("status", 20, 21, 0, '{"key_epoch": 1}'), "epoch-went-back"),
    ],
)
def test_a_wrong_answer(call: Call, check: str) -> None:
    assert set(History([*CLEAN, call], 3).check().counts) == {check}


@pytest.mark.parametrize(
    ("verb", "check"), [("revoke", "revoked-served"), ("withdraw", "confirmed-lost"), ("reschedule", "confirmed-lost")]
)
def test_a_ban_that_is_not_yet_confirmed_must_hold(verb: str, check: str) -> None:
    ban = Call(verb, 50, 51, 3, stderr="it is in force, but not yet confirmed", name="patch", console="cheat")
    get = Call("get", 60, 61, 0, "aa  copy", name="patch", console="cheat", digest="aa", healed=True)
    assert not History([*CLEAN, ban], 3).check().counts
    assert set(History([*CLEAN, ban, get], 3).check().counts) == {check}
