package tessera.engine.round;

import java.util.ArrayList;
import java.util.List;
import tessera.api.Links;
import tessera.engine.job.Declarations;
import tessera.engine.links.LinkTable;
import tessera.engine.port.Ports;
import tessera.engine.step.InputTable;
import tessera.engine.values.ValueTable;
import tessera.engine.vectors.PointTable;

/** The kinds of table that are read from a job's input. */
public final class InputTables {
  private InputTables() {}

  /** A job's input tables, as yet empty, in the same order on every node: links, points, values. */
  public static List<InputTable> of(Declarations job, Ports ports) {
    List<InputTable> inputs = new ArrayList<>();
    job.allLinks()
        .forEach(
            links -> inputs.add(new LinkTable(links, ports.links(), ports.scheduler()::gauge)));
    job.allPoints().forEach(points -> inputs.add(new PointTable(points, ports.files())));
    job.allValues().forEach(values -> inputs.add(new ValueTable(values, ports.links())));
    return inputs;
  }

  /** The locations that links and points are read from. */
  public static List<String> locations(Declarations job) {
    List<String> locations = new ArrayList<>();
    for (Links links : job.allLinks()) {
      locations.add(links.input().location());
      links.input().vertices().ifPresent(locations::add);
    }
    job.allPoints().forEach(points -> locations.add(points.location()));
    return locations;
  }
}
