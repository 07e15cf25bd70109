package tessera.core.published;

import java.util.List;
import tessera.core.store.Manifest;

/**
 * Where one shard is. A repair moves it, after which its old holders refuse to read it.
 *
 * @param addresses of its live holders
 */
public record ShardLocation(
    long dataset, List<Manifest.Segment> segments, List<String> addresses) {}
