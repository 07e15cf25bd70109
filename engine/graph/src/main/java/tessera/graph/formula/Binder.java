package tessera.graph.formula;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import tessera.formats.expressions.Expression;
import tessera.formats.expressions.Expression.Mistake;
import tessera.formats.expressions.Operator;
import tessera.formats.expressions.Values;
import tessera.graph.GraphColumn;
import tessera.graph.formula.Node.Extent;
import tessera.graph.formula.Node.Source;

/**
 * Gives the names in an expression their meanings, and refuses all that is not arithmetic.
 *
 * @param names those that the job's options define here. They hide columns
 * @param widest what the result may differ by
 * @param columns gets every other name, with where it was first found
 * @param formula the one that is being bound, as errors show it
 */
record Binder(
    Formulas formulas,
    Map<String, Node> names,
    Extent widest,
    Map<String, String> columns,
    String formula) {
  private static final Map<String, Source> BUILT_IN =
      Map.of(
          "vertex_count", Source.VERTEX_COUNT,
          "edge_count", Source.EDGE_COUNT,
          "out_degree", Source.OUT_DEGREE,
          "out_weight", Source.OUT_WEIGHT,
          "in_degree", Source.IN_DEGREE,
          "weight", Source.WEIGHT);

  Binder with(Map<String, Node> more) {
    Map<String, Node> all = new HashMap<>(names);
    all.putAll(more);
    return new Binder(formulas, all, widest, columns, formula);
  }

  Binder upTo(Extent extent) {
    return new Binder(formulas, names, extent, columns, formula);
  }

  private Binder within(String option, String text) {
    return new Binder(formulas, names, widest, columns, option + " \"" + text + "\"");
  }

  Node number(String option, String text) {
    return Expression.parse(option, text, within(option, text)::bind);
  }

  Node condition(String option, String text) {
    return Expression.parse(
        option,
        text,
        parsed -> {
          if (parsed instanceof Expression.Call call
              && call.operator().gives == Values.Type.BOOLEAN) {
            return within(option, text).bind(parsed);
          }
          throw new Mistake(parsed.position(), "expected a condition, such as a comparison");
        });
  }

  private Node bind(Expression expression) {
    return switch (expression) {
      case Expression.Name name -> bind(name);
      case Expression.Call call -> bind(call);
      case Expression.Constant constant ->
          formulas.literal(
              switch (constant.value()) {
                case null -> Double.NaN;
                case Boolean truth -> truth ? 1 : 0;
                case Number number -> number.doubleValue();
                default -> throw new Mistake(constant.position(), "expected a number");
              });
    };
  }

  private Node bind(Expression.Name name) {
    String word = name.column();
    Node node;
    if (names.containsKey(word)) {
      node = names.get(word);
    } else if (BUILT_IN.containsKey(word)) {
      node = formulas.variable(BUILT_IN.get(word));
    } else if (word.equals("inf")) {
      node = formulas.literal(Double.POSITIVE_INFINITY);
    } else if (word.equals("id")) {
      throw new Mistake(
          name.position(), "id can only be tested, as in id == 17 or id in ('a', 'b')");
    } else if (GraphColumn.isReserved(word) || word.contains(".")) {
      String others =
          names.isEmpty()
              ? ""
              : "; these have: " + String.join(", ", new TreeSet<>(names.keySet()));
      throw new Mistake(name.position(), word + " has no value here" + others);
    } else {
      columns.putIfAbsent(word, "%s, at character %d: ".formatted(formula, name.position()));
      node = formulas.variable(Source.COLUMN, word);
    }
    if (node.extent.compareTo(widest) > 0) {
      throw new Mistake(
          name.position(),
          node.extent == Extent.EDGE
              ? "weight belongs to an edge, so it can only be sent; a vertex has out_weight"
              : word + " differs among vertices, so it must be within sum, avg, min or max here");
    }
    return node;
  }

  private Node bind(Expression.Call call) {
    Operator operator = call.operator();
    if (operator.takes == Values.Type.TEXT || operator.isCast()) {
      throw new Mistake(call.position(), "a formula computes only with numbers");
    } else if (operator.isAggregate()) {
      Node operand = upTo(Extent.VERTEX).bind(call.operands().getFirst());
      return operator == Operator.AVG
          ? formulas.call(
              Operator.DIVIDE,
              formulas.total(Operator.SUM, operand),
              formulas.variable(Source.VERTEX_COUNT))
          : formulas.total(operator, operand);
    } else if ((operator == Operator.EQUAL || operator == Operator.NOT_EQUAL)
        && widest != Extent.GRAPH) {
      for (List<Expression> sides : List.of(call.operands(), call.operands().reversed())) {
        if (sides.getFirst() instanceof Expression.Name name
            && name.column().equals("id")
            && sides.getLast() instanceof Expression.Constant id) {
          Node has = formulas.variable(Source.HAS_ID, String.valueOf(id.value()));
          return formulas.call(operator, has, formulas.literal(1));
        }
      }
    }
    return formulas.call(operator, call.operands().stream().map(this::bind).toArray(Node[]::new));
  }
}
