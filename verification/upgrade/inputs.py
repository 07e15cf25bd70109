"""Writes the input files of the check into the working directory."""
import random
import struct


def url(number):
    return f"https://s{number % 300}.example/ü/{number}"


r = random.Random(1)
edges = [(r.randrange(20000), int(20000 * r.random() ** 3), r.randrange(1, 9)) for _ in range(200000)]
open("numbers.txt", "w").writelines(f"{a << 40} {b << 40} {w / 2}\n" for a, b, w in edges)
open("urls.tsv", "w").writelines(f"{url(a)}\t{url(b)}\n" for a, b, _ in edges)
open("changes.tsv", "w").writelines(f"{url(n * 7)}\t{url(n + 19900)}\n" for n in range(500))
open("gone.txt", "w").writelines(url(n * 11) + "\n" for n in range(200))
open("points.fvecs", "wb").writelines(struct.pack("<i4f", 4, *(r.gauss(n % 5 * 9, 1) for _ in range(4))) for n in range(5000))
