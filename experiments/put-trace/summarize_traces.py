"""Attributes each traced put above 250 ms to the stage with the largest excess over that stage's usual time."""

import argparse
import json
import lzma
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

TARGET_MS = 250
TIME_MODULUS = 10**7
# A stall explains a put if it covers this much of the put's time.
MIN_STALL_MS = 40


@dataclass
class Put:
    client: str
    fields: dict[str, str] = field(default_factory=dict)
    receipts: list[list[str]] = field(default_factory=list)
    events: list[str] = field(default_factory=list)

    def __getitem__(self, name: str) -> int:
        return int(self.fields[name].rpartition(",")[2])


def parse_put(client: str, line: str) -> Put:
    put = Put(client)
    for name, _, value in (word.partition("=") for word in line.split()[1:]):
        put.fields[name] = value
        if name == "r":
            put.receipts.append(value.split(","))
        elif name in {"fail", "sealed"}:
            put.events.append(value.partition(",")[0] if name == "fail" else name)
    return put


class Run:
    def __init__(self, directory: Path) -> None:
        self.hosts: dict[str, str] = {}
        self.stalls: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self.puts: list[Put] = []
        for path in directory.rglob("samples.json.xz"):
            samples = json.loads(lzma.decompress(path.read_bytes()))
            host = samples[0]["host"]
            self.hosts |= dict.fromkeys(samples[0]["nodes"], host)
            self.phases = [(row["phase"], int(row["time"]) * 1000 % TIME_MODULUS) for row in samples]
            for kind, *values in map(str.split, read_lines(path.with_name("stalls.xz"))):
                if kind == "stall":
                    self.stalls[host].append((int(values[0]) % TIME_MODULUS, int(values[1])))
            self.puts += [parse_put(host, line) for line in read_lines(path.with_name("puts.xz")) if " send=" in line]
        # The least one-way time of each pair, which includes the offset between their clocks.
        self.least_times: dict[tuple[str, str], int] = {}
        for put in self.puts:
            for pair, time in self.list_hops(put):
                self.least_times[pair] = min(time, self.least_times.get(pair, time))

    def list_hops(self, put: Put) -> list[tuple[tuple[str, str], int]]:
        if "w" not in put.fields:
            return []
        writer = self.hosts[put.fields["w"]]
        hops = [((put.client, writer), put["in"] - put["send"]), ((writer, put.client), put["got"] - put["out"])]
        for name, replayed_at, sent_at, received_at in put.receipts:
            replica = self.hosts[name]
            hops += [((writer, replica), int(replayed_at) - put["sign"])]
            hops += [((replica, writer), int(received_at) - int(sent_at))]
        return hops

    def compute_stages(self, put: Put) -> dict[str, int]:
        """Network stages have only the time beyond the pair's least."""
        delays = [time - self.least_times[pair] for pair, time in self.list_hops(put)]
        stages = {
            "client start": put["start"] - put["at"],
            "client window": put["send"] - put["start"],
            "to writer": delays[0],
            "tick": put["sign"] - put["in"],
            "to client": delays[1],
            "client verify": put["done"] - put["got"],
        }
        if put.receipts:
            index = min(2, len(put.receipts) - 1)
            _, replayed_at, sent_at, received_at = put.receipts[index]
            stages |= {
                "to replica": delays[2 + 2 * index],
                "replica fsync": int(sent_at) - int(replayed_at),
                "from replica": delays[3 + 2 * index],
                "confirm" if "late" in put.fields else "after third": put["out"] - int(received_at),
            }
        return stages

    def measure_stall(self, host: str, start: int, end: int) -> int:
        return sum(max(0, min(end, time) - max(start, time - duration)) for time, duration in self.stalls[host])

    def find_cause(self, put: Put) -> str:
        if put.events or "w" not in put.fields:
            return "retry:" + "+".join(sorted(set(put.events)))
        stages = self.compute_stages(put)
        stages["tick"] -= 40
        cause = max(stages, key=lambda name: stages[name])
        if cause == "tick" and put["age"] < 30:
            return "new writer"
        hosts = {"writer": self.hosts[put.fields["w"]], "client": put.client}
        if len(put.receipts) > 2:
            hosts["replica"] = self.hosts[put.receipts[2][0]]
        stalls = {name: self.measure_stall(host, put["at"], put["done"]) for name, host in hosts.items()}
        stalled = max(stalls, key=lambda name: stalls[name])
        return f"{stalled} paused" if stalls[stalled] >= MIN_STALL_MS else cause


def read_lines(path: Path) -> list[str]:
    return lzma.decompress(path.read_bytes()).decode().splitlines() if path.exists() else []


def format_shares(counts: Counter[str], limit: int) -> str:
    return ", ".join(f"{name} {count / counts.total():.0%}" for name, count in counts.most_common(limit))


def print_phase(run: Run, name: str, puts: list[Put], owner_count: int) -> None:
    totals: Counter[int] = Counter()
    causes: dict[int, Counter[str]] = defaultdict(Counter)
    writers: dict[int, Counter[str]] = defaultdict(Counter)
    for put in puts:
        totals[put["lab"]] += put["n"]
        if put["done"] - put["at"] > TARGET_MS:
            causes[put["lab"]][run.find_cause(put)] += put["n"]
            writers[put["lab"]][run.hosts.get(put.fields.get("w", ""), "-")] += put["n"]
    shares = {lab: counts.total() / totals[lab] for lab, counts in causes.items()}
    failing = sorted((lab for lab in shares if shares[lab] > 0.01), key=lambda lab: -shares[lab])
    # Each failing owner has the same weight.
    overall: Counter[str] = Counter()
    for lab in failing:
        overall.update({cause: 1000 * count // causes[lab].total() for cause, count in causes[lab].items()})
    samples = [run.compute_stages(put) for put in puts if put["n"] == 64 and "w" in put.fields]
    names = [name for name in samples[0] if name != "confirm"]
    means = (f"{name} {statistics.mean(row.get(name, 0) for row in samples):.0f}" for name in names)
    print(f"== {name}: about {len(failing)} failing owners: {format_shares(overall, 8)}")
    print("   mean ms of the other puts:", ", ".join(means))
    for lab in failing[:owner_count]:
        print(f"   lab {lab} {shares[lab]:.1%}: {format_shares(causes[lab], 3)} | {format_shares(writers[lab], 2)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--owners", type=int, default=0, help="the failing owners to print per phase")
    arguments = parser.parse_args()
    run = Run(arguments.directory)
    for (name, start), (_, end) in zip(run.phases, run.phases[1:], strict=False):
        puts = [put for put in run.puts if start <= put["at"] < end]
        if len(puts) >= 100 and not name.startswith("preload"):
            print_phase(run, name, puts, arguments.owners)


if __name__ == "__main__":
    main()
