/**
 * The job {@code iterate}, which runs formulas that are given as text.
 *
 * <p>{@link tessera.graph.formula.Binder} turns expressions into the nodes of one {@link
 * tessera.graph.formula.Formulas}, {@link tessera.graph.formula.Plan} decides what each round
 * computes, sends and stores, and {@link tessera.graph.formula.Routine} compiles nodes to bytecode.
 * {@link tessera.graph.formula.Iterate} is the program, and {@link tessera.graph.formula.Kernels}
 * has its tables and kernels. See journal/decisions/formulas.md.
 */
package tessera.graph.formula;
