"""Each wrong answer, planted in a clean record of downloads and requests, is caught."""

import ctypes
from dataclasses import replace

import pytest

from auditor.access import Download, Request, check_access
from auditor.c_library import Run
from auditor.history import Call

IN_FORCE = "error: it is in force, but not yet confirmed"
CALLS = [
    Call("revoke", 10, 15, 0, console="thief"),
    Call("unrevoke", 50, 51, 0, console="thief"),
    Call("token-key remove", 10, 11, 0, name="stolen"),
    Call("revoked admin", 10, 11, 1, healed=True),
]
GOOD = Download("patch", "player", end=25, status="OK", whole=True, blocks=[5, 24], refusals=[(10, 5)], healed=True)
REVOKED = Download("patch", "thief", end=26, status="REVOKED", blocks=[9, 18, 25])
BEGUN = Download("patch", "player", end=60, blocks=[9, 18, 27, 35])
EXPIRED = replace(BEGUN, expires=10, status="CANCELLED", token_refusals=[(36, "TOKEN_EXPIRED")])
LATE = Download("patch", "player", expires=-2, end=30, status="TOKEN_EXPIRED", token_refusals=[(1, "TOKEN_EXPIRED")])
KEYLESS = replace(BEGUN, key="stolen", status="BAD_TOKEN", token_refusals=[(37, "BAD_TOKEN")])
CHANCER = Download("patch", "player", entitled=False, end=1, status="NOT_ENTITLED")
PARDONED = Download("patch", "thief", start=80, end=81, status="OK", whole=True, blocks=[81], healed=True)
DOWNLOADS = [GOOD, REVOKED, EXPIRED, LATE, KEYLESS, CHANCER, PARDONED]
SERVED = Request("patch", "", 0, status=200, whole=True, healed=True)
RENTED = Request("patch", "", 35, 35, "player", expires=10, answered=35, parts=[35], status=200, whole=True)
REFUSED = Request("patch", "", 41, 41, "player", expires=10, answered=41, status=403)
LATE_SLICE = Request("patch", "0-9999", 0, 20, answered=9, parts=[20], status=206, whole=True)
PAUSED = Request("patch", "", 0, 30, answered=1, parts=[1, 30], status=200, whole=True)
REQUESTS = [SERVED, Request("patch", "", 0, status=200, cut_off=True), RENTED, REFUSED, LATE_SLICE, PAUSED]


def test_a_clean_record_passes() -> None:
    assert not check_access(DOWNLOADS, REQUESTS, CALLS).counts


def test_a_record_that_tries_too_little_is_void() -> None:
    assert set(check_access([GOOD], REQUESTS, CALLS).counts) == {"void-run"}
    assert set(check_access([it for it in DOWNLOADS if it is not EXPIRED], REQUESTS, CALLS).counts) == {"void-run"}
    assert set(check_access(DOWNLOADS, [], CALLS).counts) == {"void-run"}
    assert set(check_access(DOWNLOADS, [SERVED, RENTED], CALLS).counts) == {"void-run"}


@pytest.mark.parametrize(
    ("download", "check"),
    [
        (replace(GOOD, wrong=["at 0"]), "wrong-byte"),
        (replace(GOOD, whole=False), "wrong-copy"),
        (replace(GOOD, refusals=[(10, 3)]), "silence"),
        (replace(GOOD, end=35), "silence"),
        (replace(REVOKED, blocks=[9, 25]), "silence"),
        (replace(EXPIRED, blocks=[9, 18, 35]), "silence"),
        (replace(EXPIRED, token_refusals=[]), "silence"),
        (replace(KEYLESS, renewals=[40]), "silence"),
        (replace(GOOD, end=35, token_refusals=[(24, "BAD_TOKEN")]), "silence"),
        (replace(GOOD, status="CANCELLED"), "not-recovered"),
        (replace(GOOD, status="HUNG"), "hang-or-crash"),
        (replace(GOOD, status="REVOKED"), "wrongly-refused"),
        (replace(GOOD, status="TOKEN_EXPIRED", expires=27), "wrongly-refused"),
        (replace(EXPIRED, status="TOKEN_EXPIRED"), "wrongly-refused"),
        (replace(REVOKED, status="BAD_TOKEN"), "wrongly-refused"),
        (replace(PARDONED, status="REVOKED"), "wrongly-refused"),
        (replace(REVOKED, blocks=[9, 18, 26.1], end=27), "served-while-banned"),
        (replace(REVOKED, start=15.1, end=16, blocks=[15.2]), "served-while-banned"),
        (replace(EXPIRED, blocks=[9, 18, 27, 36.1]), "served-while-banned"),
        (replace(EXPIRED, start=12, end=13, blocks=[12.1], token_refusals=[]), "served-while-banned"),
        (replace(KEYLESS, blocks=[9, 18, 27, 37.1]), "served-while-banned"),
        (replace(CHANCER, blocks=[0.5]), "served-while-banned"),
    ],
)
def test_a_wrong_download(download: Download, check: str) -> None:
    assert set(check_access([*DOWNLOADS, download], REQUESTS, CALLS).counts) == {check}


@pytest.mark.parametrize(
    ("planted", "check"),
    [
        (replace(SERVED, true=False, whole=False, cut_off=True), "wrong-byte"),
        (replace(SERVED, whole=False), "wrong-byte"),
        (replace(SERVED, entitled=False), "served-while-banned"),
        (replace(SERVED, status=404, whole=False, healed=False), "wrongly-refused"),
        (replace(SERVED, status=503, whole=False), "not-recovered"),
        (replace(RENTED, parts=[35, 36.1], end=37), "served-while-banned"),
        (replace(RENTED, console="thief", expires=99, parts=[40.1], end=41), "served-while-banned"),
        (replace(RENTED, key="stolen", expires=99, parts=[37.1], end=38), "served-while-banned"),
        (replace(REFUSED, expires=99), "wrongly-refused"),
        (replace(REFUSED, start=30), "silence"),
        (replace(LATE_SLICE, answered=11), "silence"),
        (replace(LATE_SLICE, wanted="0-99"), "silence"),
        (replace(PAUSED, parts=[1, 32], end=32), "silence"),
        (replace(PAUSED, healed=True), "silence"),
    ],
)
def test_a_wrong_response(planted: Request, check: str) -> None:
    assert set(check_access(DOWNLOADS, [*REQUESTS, planted], CALLS).counts) == {check}


@pytest.mark.parametrize(
    ("call", "check"),
    [
        (Call("revoked admin", 20, 21, 0), "revoked-admin-obeyed"),
        (Call("status", 20, 21, 1, healed=True), "not-recovered"),
        (Call("certificate renew", 20, 21, -11), "hang-or-crash"),
        (Call("revoke", 20, 21, 3), "hang-or-crash"),
        (Call("revoke", 20, 21, 3, stderr=IN_FORCE, healed=True), "not-recovered"),
        (Call("revoked admin", 20, 21, 3, stderr=IN_FORCE), "revoked-admin-obeyed"),
        (Call("revoke", 1, 2, 3, stderr=IN_FORCE, console="player"), "served-while-banned"),
    ],
)
def test_a_wrong_command(call: Call, check: str) -> None:
    assert set(check_access(DOWNLOADS, REQUESTS, [*CALLS, call]).counts) == {check}


def test_the_storage_sees_a_wrong_or_repeated_block() -> None:
    run = Run(ctypes.CDLL(None), Download("patch", "player"), b"abcd", lambda: 0)
    for offset, block, faults in ((0, b"ab", 0), (2, b"cx", 1), (0, b"ab", 2)):
        run.storage.write(None, offset, block, len(block))
        assert len(run.record.wrong) == faults
