"""The peers of leiden and kcore, from one file of dense "source target" lines to a file.

    peers.py igraph|networkit leiden|kcore FILE OUTPUT
    peers.py modularity FILE OUTPUT_DIRECTORY...      igraph's judgement of some results
"""

import sys
from pathlib import Path
from typing import Any


def with_igraph(job: str, file: str) -> Any:
    import igraph

    graph = igraph.Graph.Read_Edgelist(file, directed=False)
    if job == "kcore":
        return graph.simplify().coreness()
    return graph.community_leiden(objective_function="modularity", n_iterations=2).membership


def with_networkit(job: str, file: str) -> Any:
    import networkit

    graph = networkit.graphio.EdgeListReader(" ", 0).read(file)
    if job == "kcore":
        graph.removeSelfLoops()
        return map(int, networkit.centrality.CoreDecomposition(graph).run().scores())
    return networkit.community.ParallelLeiden(graph, iterations=2).run().getPartition().getVector()


def judge(file: str, outputs: tuple[str, ...]) -> None:
    import igraph
    import numpy

    graph = igraph.Graph.Read_Edgelist(file, directed=False)
    ends = numpy.fromfile(file, dtype=numpy.int64, sep=" ").reshape(-1, 2)
    for output in outputs:
        labels = -1 - numpy.arange(graph.vcount())
        for part in Path(output).glob("part-*"):
            lines = numpy.fromfile(part, dtype=numpy.int64, sep=" ").reshape(-1, 2)
            labels[lines[:, 0]] = lines[:, 1]
        distinct, labels = numpy.unique(labels, return_inverse=True)
        inside = igraph.Graph(n=graph.vcount(), edges=ends[labels[ends[:, 0]] == labels[ends[:, 1]]])
        extra = len(inside.connected_components()) - len(distinct)
        modularity = graph.modularity(labels.tolist())
        print(f"{Path(output).name}: modularity={modularity:.6f} disconnected_pieces={extra}")


def main(command: str, *arguments: str) -> None:
    if command == "modularity":
        judge(arguments[0], arguments[1:])
        return
    job, file, output = arguments
    values = {"igraph": with_igraph, "networkit": with_networkit}[command](job, file)
    with open(output, "w") as out:
        out.writelines(f"{vertex} {value}\n" for vertex, value in enumerate(values))


if __name__ == "__main__":
    main(*sys.argv[1:])
