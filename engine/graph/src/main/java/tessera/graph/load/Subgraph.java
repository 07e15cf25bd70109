package tessera.graph.load;

import java.io.IOException;
import tessera.core.stage.Stages;
import tessera.graph.rows.RowSink;

/** The part of a saved graph that is loaded. Its ids are those under which it was saved. */
public interface Subgraph {
  /** A store whose saved graph may be loaded only in part. */
  interface Store {
    Subgraph subgraph();
  }

  Subgraph WHOLE =
      new Subgraph() {
        @Override
        public void distribute(Stages stages) {}

        @Override
        public RowSink filter(RowSink output) {
          return output;
        }
      };

  /** In the driver, in every epoch that may read saved rows. */
  void distribute(Stages stages) throws IOException;

  /** On a worker, for one task's saved rows. */
  RowSink filter(RowSink output);
}
