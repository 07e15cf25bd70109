import csv
from collections import namedtuple
Results = namedtuple("Results", "rows")
def read(path):
    return Results(list(csv.DictReader(path.read_text().splitlines()[1:])))
def tables(results):
    return ""
