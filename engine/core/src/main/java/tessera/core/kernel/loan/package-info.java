/**
 * Lets any worker write any partition's output. A worker that has nothing left to do in a pass
 * <em>borrows</em> a partition from one that is behind: it fetches the vertices and their values,
 * and runs the kernel on that copy. {@link tessera.core.kernel.loan.Lender} has the protocol, and
 * {@link tessera.core.kernel.loan.Borrower} the other side. See
 * journal/decisions/lending-output.md.
 */
package tessera.core.kernel.loan;
