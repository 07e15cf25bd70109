/**
 * ZooKeeper inside the controllers, guarded against members that return with an old disk.
 *
 * <p>{@link tessera.node.ensemble.EmbeddedEnsemble} keeps one {@code EnsembleMember} running on its
 * {@code DataDirectory}. A {@code QuorumMember} acts on an election only if its {@code Guard}
 * consents. The guard knows each member's {@code Standing}, because an {@code Inquiry} keeps asking
 * the others' {@code Witness}es. The reasons are in {@code journal/old-disks.md}.
 */
package tessera.node.ensemble;
