package tessera.graph;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;

class HugeVertexTest {
  @ParameterizedTest
  @ValueSource(longs = {Integer.MAX_VALUE, 1L << 31, (1L << 32) + 1})
  @SuppressWarnings("unchecked") // The argument of forEachVertex.
  void vertexWhoseNeighboursFitNoArrayIsNamed(long degree) {
    Graph.Vertex hub = fake(Graph.Vertex.class, (_, _, _) -> degree);
    VertexIds ids = fake(VertexIds.class, (_, _, _) -> "hub");
    Graph.View view =
        fake(
            Graph.View.class,
            (_, method, arguments) -> {
              if (method.getName().equals("forEachVertex")) {
                ((Consumer<Graph.Vertex>) arguments[0]).accept(hub);
              }
              return ids;
            });

    assertThatThrownBy(() -> new Neighbours.Index(view))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("vertex hub has " + degree + " edges");
  }

  private static <T> T fake(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
