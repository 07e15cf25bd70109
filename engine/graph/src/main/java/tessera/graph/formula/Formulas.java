package tessera.graph.formula;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import tessera.formats.expressions.Operator;
import tessera.graph.formula.Node.Source;

/** All the nodes of a job. Every process makes them in the same order, so their slots agree. */
final class Formulas {
  private record Key(Node.Kind kind, List<Node> operands) {}

  private final List<Node> nodes = new ArrayList<>();
  private final Map<Key, Node> byKey = new HashMap<>();

  int size() {
    return nodes.size();
  }

  Node at(int slot) {
    return nodes.get(slot);
  }

  Node literal(double value) {
    return node(new Node.Literal(value), List.of());
  }

  Node variable(Source source) {
    return variable(source, "");
  }

  Node variable(Source source, String name) {
    return node(new Node.Variable(source, name), List.of());
  }

  Node call(Operator operator, Node... operands) {
    return node(new Node.Call(operator), List.of(operands));
  }

  Node total(Operator operator, Node operand) {
    return node(new Node.Total(operator, false), List.of(operand));
  }

  Node sumOverSources(Node operand) {
    return node(new Node.Total(Operator.SUM, true), List.of(operand));
  }

  private Node node(Node.Kind kind, List<Node> operands) {
    return byKey.computeIfAbsent(
        new Key(kind, operands),
        _ -> {
          nodes.add(new Node(nodes.size(), kind, operands));
          return nodes.getLast();
        });
  }

  /** The roots, and the operands of each node that is entered, in the order of their slots. */
  List<Node> under(Collection<Node> roots, Predicate<Node> entered) {
    BitSet reached = new BitSet();
    roots.forEach(root -> reached.set(root.slot));
    for (int slot = reached.length() - 1; slot >= 0; slot = reached.previousSetBit(slot - 1)) {
      if (entered.test(at(slot))) {
        at(slot).operands.forEach(operand -> reached.set(operand.slot));
      }
    }
    return reached.stream().mapToObj(this::at).toList();
  }

  /** Replaces the outermost nodes for which there is a replacement. */
  Node rewrite(Node root, Function<Node, Optional<Node>> replacement) {
    Node[] rewritten = new Node[root.slot + 1];
    for (Node node : under(List.of(root), each -> replacement.apply(each).isEmpty())) {
      rewritten[node.slot] =
          replacement
              .apply(node)
              .orElseGet(
                  () ->
                      node(
                          node.kind,
                          node.operands.stream().map(old -> rewritten[old.slot]).toList()));
    }
    return rewritten[root.slot];
  }
}
