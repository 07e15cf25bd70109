package tessera.core.metadata;

import java.util.List;
import java.util.Map;

/**
 * What a voting controller can prove about its records. Each map gives disks' ids by controller. It
 * is kept in memory only, since a disk may be old.
 *
 * @param sources when it first voted, its leader had every confirmed write that these disks had
 * @param leases no confirmed write has been lost since all the disks of any one of these voted,
 *     unless a firewall made a running controller look ended
 */
public record Provenance(Map<String, Long> sources, List<Map<String, Long>> leases) {}
