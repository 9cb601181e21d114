"""Which edges had a majority, and which consoles could read, as worked out from events.jsonl."""

from auditor.events import Events
from auditor.findings import Json
from auditor.scenario import Scenario


def five_edges(*faults: tuple[str, list[int], int, int]) -> Events:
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
    return Events(Scenario("made-up", 5, {}, {}, {}, {}, events, {}), rows)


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
