package tessera.graph.formula;

import static tessera.formats.expressions.Operator.ADD;
import static tessera.formats.expressions.Operator.MULTIPLY;
import static tessera.formats.expressions.Operator.SUM;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tessera.formats.expressions.Operator;
import tessera.graph.formula.Node.Extent;
import tessera.graph.formula.Node.Source;

/**
 * What the rounds of an iteration compute, send and store.
 *
 * <p>A vertex's state is computed from what it received, where it is needed, and is stored only if
 * a formula reads its old value. So a total of the old state is computed a round early, and
 * <em>carried</em> over. So is {@code sum(received)}, which is what the sources sent.
 */
final class Plan {
  /** How a message's value becomes that of each edge. */
  enum Route {
    /**
     * By {@code sendAlong}, which multiplies that of a minimum or maximum by the weight if the
     * graph has weights.
     */
    ALONG,
    /** It is computed for each edge. */
    EACH_EDGE
  }

  /**
   * One message, which has a table of its name.
   *
   * @param magnitude of all that the edges carry for a sum
   */
  record Message(String name, Operator merge, Route route, Node value, Optional<Node> magnitude) {}

  /**
   * What follows from the tables at a barrier: before the first round, or after any other.
   *
   * @param stored the next value of each variable of the state that is stored
   * @param carried the next value of each carried variable
   */
  record Phase(
      List<Node> state, List<Message> messages, Map<Node, Node> stored, Map<Node, Node> carried) {
    /** All that another round needs. */
    List<Node> forRound() {
      List<Node> all = new ArrayList<>(stored.values());
      all.addAll(carried.values());
      messages.forEach(message -> all.add(message.value));
      messages.forEach(message -> message.magnitude.ifPresent(all::add));
      return all;
    }
  }

  final Formulas formulas = new Formulas();
  final Node weight = formulas.variable(Source.WEIGHT);
  final Phase first;
  final Phase later;
  final Optional<Node> until;
  final boolean weighted;

  /** The names that must be columns, each with where it is first used. */
  final Map<String, String> columns = new LinkedHashMap<>();

  /** For each id that a formula tests, how many vertices have it. */
  final Map<String, Node> idCounts = new LinkedHashMap<>();

  /** In terms of the state from which a round sends, as are the totals that are carried. */
  private final List<Message> messages = new ArrayList<>();

  private final Map<Node, Node> carried = new LinkedHashMap<>();

  /** For the sum over vertices of what they receive, the same sum over its senders. */
  private final Map<Node, Node> sentTotals = new HashMap<>();

  private final List<Node> used;

  Plan(Iteration given) {
    Binder plain = new Binder(formulas, Map.of(), Extent.VERTEX, columns, "");
    Map<String, Node> initial = new LinkedHashMap<>();
    given
        .state()
        .forEach((name, text) -> initial.put(name, plain.with(initial).number(name + " =", text)));
    Map<String, Node> before = new LinkedHashMap<>(initial);
    given
        .update()
        .keySet()
        .forEach(name -> before.put(name, formulas.variable(Source.STATE, name)));

    Node round = formulas.variable(Source.ROUND);
    Binder sending =
        plain.with(before).with(Map.of("round", formulas.call(ADD, round, formulas.literal(1))));
    Map<String, Node> sent = new LinkedHashMap<>();
    Map<String, Node> arrived = new HashMap<>(Map.of("round", round));
    before.forEach((name, value) -> arrived.put("old." + name, value));
    given
        .send()
        .forEach(
            (name, text) -> {
              sent.put(name, sending.upTo(Extent.EDGE).number("send", text));
              arrived.put(
                  name.equals(Iteration.UNNAMED) ? name : "received." + name, received(name));
              if (given.send().size() == 1) {
                arrived.put(Iteration.UNNAMED, received(name));
              }
            });
    Binder receiving = plain.with(arrived).with(before);
    Map<String, Node> after = new LinkedHashMap<>(initial);
    given
        .update()
        .forEach((name, text) -> after.put(name, receiving.number("update " + name + " =", text)));
    Optional<Node> condition =
        given
            .until()
            .map(text -> receiving.with(after).upTo(Extent.GRAPH).condition("until", text));

    List<Node> roots = new ArrayList<>(initial.values());
    roots.addAll(sent.values());
    roots.addAll(after.values());
    condition.ifPresent(roots::add);
    weighted = roots.stream().anyMatch(root -> root.dependsOn(Source.WEIGHT, Source.OUT_WEIGHT));
    sent.forEach((name, value) -> messages.add(message(name, given.mergeOf(name), value)));

    after.replaceAll((_, value) -> formulas.rewrite(value, this::carry));
    until = condition.map(value -> formulas.rewrite(value, this::carry));
    List<Node> results = new ArrayList<>(after.values());
    until.ifPresent(results::add);
    List<Node> stored =
        formulas.under(results, _ -> true).stream().filter(node -> node.is(Source.STATE)).toList();
    first = phase(initial, stored);
    later = phase(after, stored);
    results.addAll(first.state);
    results.addAll(first.forRound());
    results.addAll(later.forRound());
    used = formulas.under(results, _ -> true);
    variables(Source.HAS_ID).forEach(has -> idCounts.put(has.name(), formulas.total(SUM, has)));
  }

  List<Node> variables(Source source) {
    return used.stream().filter(node -> node.is(source)).toList();
  }

  /** Whether what vertices without edges receive matters before the last round. */
  boolean needsSinks() {
    return until.isPresent()
        || !later.stored.isEmpty()
        || formulas.under(later.forRound(), _ -> true).stream()
            .anyMatch(
                node ->
                    node.kind instanceof Node.Total total
                        && !total.ofSources()
                        && node.dependsOn(Source.RECEIVED));
  }

  private Node received(String name) {
    return formulas.variable(Source.RECEIVED, name);
  }

  private Message message(String name, Operator merge, Node value) {
    if (merge != SUM) {
      Optional<Node> ofSource = weighted ? factorOfWeight(value) : Optional.of(value);
      Route route = ofSource.isPresent() ? Route.ALONG : Route.EACH_EDGE;
      return new Message(name, merge, route, ofSource.orElse(value), Optional.empty());
    }
    boolean ofEdge = value.extent == Extent.EDGE;
    Node amount =
        ofEdge ? value : formulas.call(MULTIPLY, value, formulas.variable(Source.OUT_DEGREE));
    sentTotals.put(formulas.total(SUM, received(name)), formulas.sumOverSources(amount));
    // Terms of 0 cost nothing, and most messages are never negative.
    Node negative =
        formulas.sumOverSources(formulas.call(Operator.LEAST, amount, formulas.literal(0)));
    Node magnitude =
        formulas.call(
            ADD,
            formulas.sumOverSources(amount),
            formulas.call(MULTIPLY, negative, formulas.literal(-2)));
    return new Message(
        name, merge, ofEdge ? Route.EACH_EDGE : Route.ALONG, value, Optional.of(magnitude));
  }

  /**
   * What an edge's weight must be multiplied by to give this node, if that is its last operation.
   * Any other order of operations would round differently.
   */
  private Optional<Node> factorOfWeight(Node node) {
    if (node.is(Source.WEIGHT)) {
      return Optional.of(formulas.literal(1));
    }
    return node.kind.equals(new Node.Call(MULTIPLY)) && node.operands.contains(weight)
        ? node.operands.stream().filter(each -> each.extent != Extent.EDGE).findFirst()
        : Optional.empty();
  }

  /** A carried variable in place of a total, if that can be computed before the round. */
  private Optional<Node> carry(Node node) {
    boolean ofOldState =
        node.kind instanceof Node.Total
            && node.dependsOn(Source.STATE)
            && !node.dependsOn(Source.RECEIVED, Source.ROUND);
    if (!ofOldState && !sentTotals.containsKey(node)) {
      return Optional.empty();
    }
    Node variable = formulas.variable(Source.CARRIED, "total " + node.slot);
    carried.put(variable, sentTotals.getOrDefault(node, node));
    return Optional.of(variable);
  }

  private Phase phase(Map<String, Node> state, List<Node> stored) {
    UnaryOperator<Node> inState =
        root ->
            formulas.rewrite(
                root,
                node ->
                    node.is(Source.STATE)
                        ? Optional.of(Objects.requireNonNull(state.get(node.name())))
                        : Optional.empty());
    Phase phase =
        new Phase(
            List.copyOf(state.values()),
            new ArrayList<>(),
            new LinkedHashMap<>(),
            new LinkedHashMap<>());
    for (Message each : messages) {
      phase.messages.add(
          new Message(
              each.name,
              each.merge,
              each.route,
              inState.apply(each.value),
              each.magnitude.map(inState)));
    }
    stored.forEach(variable -> phase.stored.put(variable, inState.apply(variable)));
    carried.forEach((variable, value) -> phase.carried.put(variable, inState.apply(value)));
    return phase;
  }
}
