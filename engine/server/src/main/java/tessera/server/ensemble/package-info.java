/**
 * ZooKeeper inside the controllers, guarded against members that return with an old disk.
 *
 * <p>{@link tessera.server.ensemble.EmbeddedEnsemble} keeps one {@code EnsembleMember} running on
 * its {@code DataDirectory}. A {@code QuorumMember} acts on an election only if its {@code
 * VoteGuard} allows that. The guard knows each member's {@code MemberState}, because its {@code
 * RecoveryRequester} polls each other member's {@code RecoveryResponder}. The reasons are in {@code
 * journal/decisions/old-disks.md}.
 */
package tessera.server.ensemble;
