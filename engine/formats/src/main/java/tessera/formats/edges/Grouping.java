package tessera.formats.edges;

import java.util.function.UnaryOperator;
import tessera.api.ByteSlice;
import tessera.api.Hosts;
import tessera.core.spi.InputRules;
import tessera.formats.urls.Domains;
import tessera.formats.urls.HostNames;

/**
 * Gives the id that replaces a text id. It may point the slice that it is given at another range.
 */
public sealed interface Grouping extends UnaryOperator<ByteSlice> {
  /** The id of the group that a user means by this text, as a seed or a source. */
  default ByteSlice named(ByteSlice group) {
    return group;
  }

  /** As the release that had these rules grouped. */
  default Grouping under(InputRules rules) {
    return this;
  }

  /** A job's own. */
  record Custom(UnaryOperator<ByteSlice> group) implements Grouping {
    @Override
    public ByteSlice apply(ByteSlice id) {
      return group.apply(id);
    }
  }

  /** By the names of hosts. */
  record ByHost() implements Grouping {
    @Override
    public ByteSlice apply(ByteSlice url) {
      return HostNames.inUrl(url);
    }

    @Override
    public ByteSlice named(ByteSlice host) {
      return HostNames.of(host);
    }

    @Override
    public Grouping under(InputRules rules) {
      return rules.isEarlier() ? new Custom(Hosts::of) : this;
    }
  }

  /** By the registered domains of hosts. */
  record ByDomain() implements Grouping {
    @Override
    public ByteSlice apply(ByteSlice url) {
      return Domains.of(HostNames.inUrl(url));
    }

    @Override
    public ByteSlice named(ByteSlice domain) {
      return HostNames.of(domain);
    }
  }

  /** Groups of groups. */
  record Nested(Grouping inner, Grouping outer) implements Grouping {
    @Override
    public ByteSlice apply(ByteSlice id) {
      return outer.apply(inner.apply(id));
    }

    @Override
    public ByteSlice named(ByteSlice group) {
      return outer.named(group);
    }

    @Override
    public Grouping under(InputRules rules) {
      return new Nested(inner.under(rules), outer.under(rules));
    }
  }
}
