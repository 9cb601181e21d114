"""Which edges had a majority, and which consoles could read, as worked out from events.jsonl."""

from dataclasses import replace

from auditor.events import Events
from auditor.findings import Json
from auditor.scenario import Scenario

Fault = tuple[str, list[int], int, int]
LARGE = Scenario("made-up", 24, {}, {}, {}, {}, [], {})


def five_edges(*faults: Fault) -> Events:
    return play(Scenario("made-up", 5, {}, {}, {}, {}, [], {}), *faults)


def play(scenario: Scenario, *faults: Fault) -> Events:
    events: list[Json] = [{"at": f"{start}s", "for": f"{end - start}s"} for _, _, start, end in faults]
    rows: list[Json] = [
        {
            "do": do,
            "edges": edges,
            "consoles": [] if edges else ["homes-0"],
            "at_s": start,
            "from_s": start,
            "until_s": end,
        }
        for do, edges, start, end in faults
    ]
    return Events(replace(scenario, all_events=events), rows)


def test_a_cut_takes_the_majority_from_one_side_and_a_death_then_from_the_other() -> None:
    events = five_edges(("isolate", [0, 1], 10, 30), ("kill", [4], 20, 40))
    assert [list(events.spells_without_majority(edge)) for edge in (0, 2, 4)] == [[(10, 30)], [(20, 30)], [(20, 40)]]
    assert [events.down_spells(edge) for edge in (0, 4)] == [[], [(20, 40)]]
    assert [outage.do for outage in events.failovers()] == ["isolate"]


def test_a_paused_console_reads_when_it_wakes() -> None:
    events = five_edges(("pause", [], 10, 30))
    assert [events.awake_after("homes-0", at) for at in (5, 15, 35)] == [5, 30, 35]
    assert events.awake_after("homes-1", 15) == 15


def test_each_cut_makes_a_side_of_its_own() -> None:
    events = five_edges(("isolate", [0], 10, 30), ("isolate", [4], 14, 22), ("kill", [1], 18, 20))
    spells = [list(events.spells_without_majority(edge)) for edge in (0, 2, 4)]
    assert spells == [[(10, 30)], [(18, 20)], [(14, 22)]]
    assert [events.lost_majorities(lasting) for lasting in (2, 3)] == [[18], []]


def test_only_voters_count_and_each_site_has_its_share() -> None:
    sixteen, first_eight = ("kill", [*range(4), *range(12, 24)], 10, 20), ("kill", [*range(8)], 10, 20)
    assert play(LARGE, sixteen).majority_around(15)
    assert list(play(LARGE, first_eight).spells_without_majority(23)) == [(10, 20)]
    sites = {"north": range(8), "east": range(8, 16), "south": range(16, 24)}
    assert play(replace(LARGE, sites=sites), first_eight).majority_around(15)


def test_a_vote_that_may_have_moved_proves_nothing_either_way() -> None:
    for back, is_sure in (20, True), (35, False):
        events = play(LARGE, ("kill", [0], 10, back), ("pause", [5, 6, 7, 8, 9], 50, 60))
        assert events.majority_around(55) == is_sure
        assert list(events.spells_without_majority(1)) == []
