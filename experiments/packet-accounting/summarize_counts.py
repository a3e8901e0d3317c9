"""Prints the packets and frames per second by kind: summarize_counts.py DIRECTORY START_TIME END_TIME."""

import ast
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

CRATES = Path(__file__).resolve().parents[2] / "crates"


def list_variants(path: str, name: str) -> list[str]:
    body = (CRATES / path).read_text().partition(f"pub enum {name} {{")[2].partition("\n}")[0]
    return re.findall(r"^    (\w+)", body, re.MULTILINE)


def get_kind_name(frame_kind: int, variant: int, inner_variant: int) -> str:
    match frame_kind, variant:
        case 3, 0:
            return list_variants("jesper-protocol/src/message.rs", "ShardMessage")[inner_variant]
        case 3, 1:
            return "Gossip " + list_variants("jesper-protocol/src/gossip_message.rs", "GossipMessage")[inner_variant]
        case 3, _:
            return list_variants("jesper-protocol/src/message.rs", "PeerMessage")[variant]
        case 4 | 5, _:
            name = ["Request", "Response"][frame_kind - 4]
            return f"{name} {list_variants('jesper-types/src/wire.rs', name)[variant]}"
    return "Acknowledgement" if frame_kind == 255 else f"Frame kind {frame_kind}"


def main() -> None:
    start_time, end_time = map(int, sys.argv[2:])
    totals: dict[tuple[int, int, int], Counter[int]] = defaultdict(Counter)
    for path in Path(sys.argv[1]).iterdir():
        for line in path.read_text().splitlines():
            is_selected = start_time < int(line[1:11]) <= end_time
            for key, counts in ast.literal_eval(line)[1] if is_selected else []:
                totals[key].update(dict(enumerate(counts)))
    rows = [(get_kind_name(*key), counts) for key, counts in totals.items()] + [
        ("All", sum(totals.values(), Counter()))
    ]
    print(f"{'First frame':32} datagrams  TCP writes  frames")
    for name, counts in sorted(rows, key=lambda row: -row[1][0] - row[1][1]):
        print(f"{name:32}", *(f"{counts[index] / (end_time - start_time):9.0f}" for index in range(3)))


if __name__ == "__main__":
    main()
