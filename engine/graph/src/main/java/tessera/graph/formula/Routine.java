package tessera.graph.formula;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.ToDoubleFunction;
import tessera.formats.expressions.Arithmetic;
import tessera.formats.expressions.Operator;
import tessera.graph.Graph;

/**
 * Nodes compiled to straight-line bytecode, in which each calls its reader or its {@link
 * Arithmetic} and fills its slot. Every call has a site of its own, so the JVM inlines them all.
 * None of a formula's text reaches the class, only numbers of slots.
 */
interface Routine {
  /** The JVM does not compile a method of more than 8,000 bytes. */
  int MAX_NODES_IN_CLASS = 200;

  /** The readers are those of the vertex's variables, by slot. */
  void run(double[] values, ToDoubleFunction<?>[] readers, Graph.Vertex vertex);

  /** Compiles variables of vertices and calls, in their order. */
  static Routine of(List<Node> nodes) {
    if (nodes.size() > MAX_NODES_IN_CLASS) {
      Routine first = of(nodes.subList(0, nodes.size() / 2));
      Routine second = of(nodes.subList(nodes.size() / 2, nodes.size()));
      return (values, readers, vertex) -> {
        first.run(values, readers, vertex);
        second.run(values, readers, vertex);
      };
    }
    List<DoubleBinaryOperator> operators = new ArrayList<>();
    byte[] code = assemble(nodes, operators);
    try {
      return MethodHandles.lookup()
          .defineHiddenClassWithClassData(code, operators, true)
          .lookupClass()
          .asSubclass(Routine.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot compile a formula", e);
    }
  }

  private static byte[] assemble(List<Node> nodes, List<DoubleBinaryOperator> operators) {
    MethodTypeDesc run =
        MethodTypeDesc.of(
            CD_void,
            CD_double.arrayType(),
            describe(ToDoubleFunction[].class),
            describe(Graph.Vertex.class));
    return ClassFile.of()
        .build(
            ClassDesc.of(Routine.class.getPackageName(), "CompiledFormula"),
            type ->
                type.withInterfaceSymbols(describe(Routine.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "run",
                        run,
                        ClassFile.ACC_PUBLIC,
                        code -> {
                          nodes.forEach(node -> fillSlot(code, node, operators));
                          code.return_();
                        }));
  }

  private static void fillSlot(CodeBuilder code, Node node, List<DoubleBinaryOperator> operators) {
    code.aload(1).loadConstant(node.slot);
    if (!(node.kind instanceof Node.Call(Operator operator))) {
      code.aload(2).loadConstant(node.slot).aaload().aload(3);
      apply(code, ToDoubleFunction.class, CD_Object);
    } else if (operator == Operator.IF) {
      load(code, node.operands.getFirst())
          .invokestatic(
              describe(Arithmetic.class), "isTrue", MethodTypeDesc.of(CD_boolean, CD_double));
      code.ifThenElse(yes -> load(yes, node.operands.get(1)), no -> load(no, node.operands.get(2)));
    } else {
      code.ldc(
          DynamicConstantDesc.ofNamed(
              BSM_CLASS_DATA_AT,
              DEFAULT_NAME,
              describe(DoubleBinaryOperator.class),
              operators.size()));
      operators.add(Arithmetic.of(operator));
      load(load(code, node.operands.getFirst()), node.operands.getLast());
      apply(code, DoubleBinaryOperator.class, CD_double, CD_double);
    }
    code.dastore();
  }

  private static CodeBuilder load(CodeBuilder code, Node node) {
    return code.aload(1).loadConstant(node.slot).daload();
  }

  private static void apply(CodeBuilder code, Class<?> function, ClassDesc... parameters) {
    code.invokeinterface(
        describe(function), "applyAsDouble", MethodTypeDesc.of(CD_double, parameters));
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
