"""The cases that can be named, as WORKLOAD[.parquet][.store][:SIZE][/PARTITIONS_A_WORKER][+FAULT][@DEADLINE_SECONDS]."""
import random
import re
from typing import NamedTuple

import churn
from layout import KIT

KNOWN_SEED = "9"
LEDGER_ROUNDS = 60
LEDGER = [str(LEDGER_ROUNDS), "1000", "500", "100000"]
# The workloads that read a web graph from files, with the generator's options for each.
WEB = {"warm": [], "web": [], "unsaved": [], "zstd": ["--compression", "zstd"], "zstdout": ["--compression", "zstd"],
       "hashed": ["--ids", "hashed", "--shuffle"]}
URLS = ["--ids", "urls", "--compression", "zstd"]
WEB |= {"urls": URLS, "urlshuffle": [*URLS, "--shuffle"]}
# The same for the shape "crawl". "import" saves the rows as a graph, and "nextnight" reads that with its changes.
ROWS = [*URLS, "--rows"]
CRAWL = {"crawl": ["--compression", "zstd"], "rows": ROWS, "import": ROWS, "nextnight": [*ROWS, "--refetched", "0.03"]}
# The workloads whose answer must be that of another. Digest reads a URL as the number in it.
SAME_ANSWER = {"zstd": "web", "urls": "web", "urlshuffle": "web", "rows": "crawl"}
WORKLOADS = (*WEB, *CRAWL, "sites", "rmat", "hubs", "kmeans", "products", "million", "ledger", "empty", "six")

# What is done to the victim, and at which point of the job.
FAULTS = {
    "death": ("die", "in-round-15"),
    "two-deaths": ("two", "in-round-15"),
    "death-output": ("die", "in-output"),
    "death-loading": ("die", "in-loading"),
    "controller": ("die", "in-round-15"),
    "pause": ("pause", "in-round-15"),
    "crash-checkpoint": ("crash", "in-checkpoint-15"),
    "crashing-executors": ("abort-executors", "in-round-15"),
    "hung-executors": ("stop-executors", "next"),
}
# A machine stays slow from one of these points to the end of the job. "three" slows three machines.
SLOW_FROM = {"": "starting", "-mid": "in-round-15", "-output": "in-output"}
THREE = ("disk", "link", "slow")
FAULTS |= {kind + suffix: (kind, point) for kind in (*THREE, "delay", "three") for suffix, point in SLOW_FROM.items()}
FAULTS |= {f"{kind}-intermittent": (f"{kind}-intermittent", "starting") for kind in (*THREE, "delay")}
FAULTS |= {f"death-at-{second}": ("die", f"at-{second}") for second in range(5, 600, 5)}
# The same on the leading controller, for the whole job.
FAULTS |= {f"leader-{name}": (name, "starting") for kind in (*THREE, "delay") for name in (kind, f"{kind}-intermittent")}


class Strike(NamedTuple):
    host: str
    action: str
    point: str


class Case:
    def __init__(self, machine, table, number, text):
        words = re.fullmatch(r"(\w+)(?:\.parquet)?(?:\.store)?(?::(\d+[KM]))?(?:/(\d+))?(?:\+([\w-]+))?(?:@(\d+))?", text)
        if not words or words[1] not in WORKLOADS or words[4] not in (None, "chaos", "churn", "outside", *FAULTS):
            raise SystemExit(f"{text}: expected one of {WORKLOADS}, and perhaps +chaos, +churn, +outside or another fault of README.md")
        self.machine, self.workload, self.fault = machine, words[1], words[4]
        self.on_leader = self.fault == "controller" or (self.fault or "").startswith("leader-")
        self.parquet, self.ids = ".parquet" in text, "text" if "urls" in (WEB | CRAWL | {"sites": ROWS}).get(self.workload, []) else "numbers"
        each = (dict.fromkeys(WEB | CRAWL, 67) | {"sites": 1094, "warm": 4, "kmeans": 1.5, "products": 56.25}).get(self.workload)
        self.size = words[2] or (f"{int(each * len(machine.workers))}M" if each else "500M")
        self.count = int(self.size[:-1]) * {"K": 1000, "M": 1000000}[self.size[-1]]
        self.partition_count = int(words[3] or (8 if self.workload == "products" else 0)) * len(machine.workers)
        self.partitions = ["--partitions", str(self.partition_count)] if self.partition_count else []
        self.store = ["--store", f"{machine.store}/store"] if ".store" in text else []
        self.checkpoint_every = {"unsaved": "0", "products": "1", "million": "1"}.get(self.workload, "5")
        self.deadline = int(words[5] or (400 if self.workload == "six" else 200))
        self.table, self.number = table, number
        self.name = "-".join(filter(None, (table, str(number), self.workload, self.fault)))
        self.data = self.workload if self.workload in ("ledger", "empty", "six", "million") else f"{self.workload}-{self.size}"
        self.data = self.data.replace("zstdout", "zstd").replace("unsaved", "web").replace("import", "rows")
        if machine.seed != KNOWN_SEED and self.workload != "ledger":
            self.data += f"-seed{machine.seed}"
        self.answer = re.sub(r"^\w+", lambda name: SAME_ANSWER.get(name[0], name[0]), self.data)
        self.input, self.output = f"{machine.store}/in/{self.data}", f"{machine.store}/out/{self.name}"
        self.saved = f"{machine.store}/saved/{self.size}-seed{machine.seed}"
        if self.workload == "import":
            self.output = self.saved

    def generator(self):
        """The arguments of "tessera generate", if the case reads files."""
        if self.workload == "products":
            return [self.count, self.machine.seed]  # Those of WriteProducts.
        if self.workload == "kmeans":
            return ["vectors", "--count", self.size, "--dimensions", "128", "--seed", self.machine.seed]
        if self.workload in WEB:
            return ["graph", "--shape", "web", "--links", self.size, "--seed", self.machine.seed, *WEB[self.workload]]
        if self.workload == "sites":
            return ["graph", "--shape", "sites", "--links", self.size, "--seed", self.machine.seed, *ROWS]
        if self.workload in CRAWL:
            # Over a quarter of the links leave their partition. The seed draws the other traits.
            traits = ["--pages", f"{int(self.size[:-1]) * 3 // 40}{self.size[-1]}", "--largest-site", "0.03", "--non-local", "0.25"]
            return ["graph", "--shape", "crawl", "--links", self.size, "--seed", self.machine.seed, *traits, *CRAWL[self.workload]]
        return None

    def job(self):
        """The arguments of "tessera run"."""
        rmat = f"generated:rmat?links={self.size}&seed={self.machine.seed}"
        if self.workload == "empty":
            return ["--jar", KIT / "rig.jar", "EmptyRounds", "--rounds", "200", "--checkpoint-every", "0"]
        wide = f"generated:vectors?dimensions=768&clusters=200000&seed={self.machine.seed}&count="
        # Ten rounds train and ten assign, so round 15 is halfway through the labels.
        part_size = -(-self.count // (10 * self.partition_count or 1))
        return (dict.fromkeys((*WEB, "crawl"), ["pagerank", "--input", self.input]) | {
            "rows": ["pagerank", "--input", self.input, "--ids", "text", "--rows"],
            "sites": ["pagerank", "--input", self.input, "--ids", "text", "--rows"],
            "import": ["import", "--input", self.input, "--ids", "text", "--rows"],
            "nextnight": ["pagerank", "--input", self.saved, "--changes", self.input, "--rows"],
            "warm": ["pagerank", "--input", self.input, "--iterations", "15"],
            "zstdout": ["pagerank", "--input", self.input, "--output-compression", "zstd"],
            "urls": ["pagerank", "--input", self.input, "--ids", "text"],
            "urlshuffle": ["pagerank", "--input", self.input, "--ids", "text"],
            "rmat": ["pagerank", "--input", rmat],
            "hubs": ["pagerank", "--input", rmat + "&hubs=3"],
            "kmeans": ["kmeans", "--input", self.input, "--k", "256", "--iterations", "20"],
            "million": ["kmeans", "--input", wide + "8M", "--centroids", wide + "1048576", "--sample", "4M", "--iterations", "2",
                        "--probes", "8"],
            "products": ["kmeans", "--input", self.input, "--k", "65536", "--sample", "16M", "--probes", "16", "--distances",
                         "--part-size", str(part_size)],
            "ledger": ["ledger", *map("=".join, zip(("--rounds", "--senders", "--updates", "--keys"), LEDGER))],
        })[self.workload] + ["--output", self.output, "--checkpoint-every", self.checkpoint_every, *self.partitions, *self.store,
                             *(["--output-format", "parquet"] if self.parquet else [])]

    def checker(self):
        """The arguments of the job that sums up the output in its last note."""
        if self.workload == "products":
            return ["CheckLabels", "--input", self.output, "--count", self.count, "--seed", self.machine.seed]
        return ["DigestJob", "--input", self.output, *(["--parquet", self.ids] if self.parquet else [])]

    def six_jobs(self):
        """The arguments of each job of "six": three ledgers, and three PageRanks on 4M links a worker."""
        ledger = ["ledger", "--rounds", "5", "--senders", "100", "--updates", "100", "--keys", "10000"]
        pagerank = ["pagerank", "--input", f"generated:web?links={4 * len(self.machine.workers)}M&seed={self.machine.seed}"]
        return [[*job, "--output", f"{self.output}-{i}", "--checkpoint-every", "5"] for i, job in enumerate([ledger, pagerank] * 3)]

    def strikes(self):
        """Every machine draws the same victims. Within a table they differ, as far as there are workers."""
        dice = random.Random(f"{self.table} {self.machine.head}")
        order = dice.sample(self.machine.workers, len(self.machine.workers))
        if self.fault == "churn":
            return [Strike(order[i % len(order)], action, f"at-{second}") for i, (second, action) in enumerate(churn.losses(self.deadline, len(order)))]
        if self.fault == "chaos":
            actions = dice.sample(["crash", "short-pause", "cut"] * 3, min(9, len(order) // 3))
            rounds = sorted(dice.sample(range(2, LEDGER_ROUNDS - 2), len(actions)))
            return [Strike(order[-1 - i], action, f"in-round-{rounds[i]}") for i, action in enumerate(actions)]
        if self.on_leader:
            return [Strike(host, FAULTS[self.fault][0], f"leading-{host}") for host in self.machine.controllers]
        if self.fault not in FAULTS:
            return []
        action, point = FAULTS[self.fault]
        return [Strike(order[(self.number + i * len(order) // 3) % len(order)], each, point)
                for i, each in enumerate({"three": THREE, "two": ("die", "die")}.get(action, [action]))]
