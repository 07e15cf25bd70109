"""Makes vectors like text embeddings, and times FAISS or scikit-learn on them.

peers.py make FILE START COUNT DIMENSIONS K
peers.py faiss|sklearn FILE START ROUNDS TESSERAS_CENTROIDS
"""

import sys
import time

import numpy as np


def read(path: str) -> np.ndarray:
    raw = np.fromfile(path, np.float32)
    return np.ascontiguousarray(raw.reshape(-1, raw[:1].view(np.int32)[0] + 1)[:, 1:])


def write(path: str, x: np.ndarray) -> None:
    np.hstack([np.full((len(x), 1), x.shape[1], np.int32).view(np.float32), x]).tofile(path)


def make(file: str, start: str, count: int, dimensions: int, k: int) -> None:
    """Unit length, overlapping topics, and a spectrum that falls as a power, turned at random."""
    draw = np.random.default_rng(1)
    x = draw.standard_normal((2000, dimensions), np.float32)[draw.integers(2000, size=count)]
    x += draw.standard_normal((count, dimensions), np.float32)
    turn = np.linalg.qr(draw.standard_normal((dimensions, dimensions)))[0]
    x = x @ ((np.arange(1, dimensions + 1) ** -0.4)[:, None] * turn).astype(np.float32)
    x /= np.linalg.norm(x, axis=1, keepdims=True)
    write(file, x)
    write(start, x[:k])


def faiss_rounds(x: np.ndarray, start: np.ndarray, rounds: int) -> tuple[float, np.ndarray]:
    import faiss

    model = faiss.Kmeans(
        x.shape[1],
        len(start),
        niter=rounds,
        max_points_per_centroid=10**9,
        min_points_per_centroid=1,
    )
    model.train(x, init_centroids=start)
    return model.iteration_stats[-1]["time"] / len(model.iteration_stats), model.centroids


def sklearn_rounds(x: np.ndarray, start: np.ndarray, rounds: int) -> tuple[float, np.ndarray]:
    from sklearn.cluster import KMeans

    began = time.perf_counter()
    model = KMeans(len(start), init=start, n_init=1, max_iter=rounds, tol=0, copy_x=False).fit(x)
    # It assigns once more at the end, unless it has converged.
    passes = model.n_iter_ + (model.n_iter_ == rounds)
    return (time.perf_counter() - began) / passes, model.cluster_centers_


def cost(sample: np.ndarray, centroids: np.ndarray) -> float:
    nearest = ((centroids * centroids).sum(1) - 2 * sample @ centroids.T).min(1)
    return float(((sample * sample).sum(1) + nearest).sum(dtype=np.float64))


def main(action: str, file: str, start: str, *rest: str) -> None:
    if action == "make":
        make(file, start, *map(int, rest))
        return
    x = read(file)
    peer = {"faiss": faiss_rounds, "sklearn": sklearn_rounds}[action]
    seconds, found = peer(x, read(start), int(rest[0]))
    ratio = cost(x[-10000:], found) / cost(x[-10000:], read(rest[1]))
    print(f"{action} {seconds:.3f} cost_ratio={ratio:.5f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
