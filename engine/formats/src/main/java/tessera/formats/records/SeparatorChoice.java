package tessera.formats.records;

import static tessera.formats.records.FirstLines.fieldsOf;
import static tessera.formats.records.FirstLines.has;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.core.input.Dialect;
import tessera.formats.records.Content.Kind;

/**
 * Finds the separator that a file's first lines force, when no option names one. A separator
 * <em>fits</em> a line if it gives a record. If two fit and give other records, the file is
 * refused: nothing here counts lines or weighs likelihoods.
 *
 * @param lines those of records
 * @param named the separator that the file's name gives, or a space
 * @param listSeparator that within a field of targets, if one is stated
 */
record SeparatorChoice(
    String location,
    List<String> lines,
    Content content,
    char named,
    Optional<String> listSeparator) {
  private static final List<Character> SIGNS = List.of('\t', ',', ';', '|');
  private static final Pattern TABS_BEFORE_COMMA =
      Pattern.compile("\"[^\"]*+\"\t[^,]|[^\",\t]++\t(\"|\\w++://|[^,\t]*+\t)");
  private static final Pattern TWO_NAMES =
      Pattern.compile("\"?[A-Za-z_]+\"?([;|\t])\"?[A-Za-z_]+\"?");
  private static final Pattern DECIMAL_COMMA = Pattern.compile("[-+]?[0-9]+,[0-9]+");

  /** The sign after the header's first name. */
  char afterName(String header) {
    if (has(header, Dialect.HIVE)) {
      return Dialect.HIVE;
    } else if (named != ',' && has(header, '\t')) {
      boolean aligned = named == ' ' && header.strip().contains("\t\t");
      return aligned ? ' ' : '\t';
    } else if (!content.needsSeveralFields() && !content.choosesColumns()) {
      // An id in a list may hold any sign, so it takes two bare names, and that sign in each line.
      Matcher two = TWO_NAMES.matcher(header.strip());
      return two.matches()
              && !content.rules().isEarlier()
              && lines.stream().allMatch(line -> line.contains(two.group(1)))
          ? two.group(1).charAt(0)
          : named;
    }
    boolean onlyBlanks =
        content.needsSeveralFields() && has(header, ' ') && !any(line -> has(line, named));
    return SIGNS.stream()
        .filter(sign -> has(header, sign) && (lines.isEmpty() || any(line -> has(line, sign))))
        .min(Comparator.comparingInt(header::indexOf))
        .orElse(onlyBlanks && named == ',' ? ' ' : named);
  }

  /** For lines without a header. */
  char betweenFields() {
    if (lines.isEmpty()) {
      return named;
    }
    String first = lines.getFirst();
    if (!content.needsSeveralFields()) {
      return named == ' ' && content.choosesColumns() && has(first, '\t') ? '\t' : named;
    } else if (lines.stream()
        .limit(2)
        .allMatch(line -> has(line, Dialect.HIVE) && !has(line, '\t'))) {
      refuseCsvLikeHive();
      return Dialect.HIVE;
    } else if (named == '\t' && any(line -> has(line, '\t'))) {
      return '\t';
    }
    Map<Character, BitSet> fits = new LinkedHashMap<>();
    for (char sign : (content.hasProse() ? "\t,;|" : "\t,;| ").toCharArray()) {
      BitSet fitted = new BitSet();
      IntStream.range(0, lines.size()).filter(at -> fits(lines.get(at), sign)).forEach(fitted::set);
      fits.put(sign, fitted);
    }
    int firstRecord =
        fits.entrySet().stream()
            .filter(each -> each.getKey() != '\t' || content.hasProse() || hasTabs(each.getValue()))
            .mapToInt(each -> each.getValue().nextSetBit(0))
            .filter(line -> line >= 0)
            .min()
            .orElse(-1);
    // A first line that nothing fits is a bad record, and still speaks for the file's name.
    if (firstRecord < 0 || (firstRecord > 0 && named == ',' && has(first, ','))) {
      return has(first, named) ? named : afterName(first);
    }
    char sign = soleFit(fits, firstRecord);
    refuseColumnsInSource(lines.get(firstRecord), sign);
    return sign;
  }

  /** An id in CSV may hold Hive's sign, and a field of Hive's text may hold commas. */
  private void refuseCsvLikeHive() {
    boolean lacking = any(line -> !has(line, Dialect.HIVE));
    for (char sign : SIGNS) {
      if (lines.stream()
          .allMatch(line -> has(line, sign) && (named == ',' || (lacking && fits(line, sign))))) {
        throw inDoubt(List.of(sign, Dialect.HIVE));
      }
    }
  }

  private boolean hasTabs(BitSet fitted) {
    return fitted.stream().anyMatch(at -> has(lines.get(at), '\t'));
  }

  private char soleFit(Map<Character, BitSet> fitted, int firstRecord) {
    Function<Character, BitSet> fits = sign -> fitted.getOrDefault(sign, new BitSet());
    String first = lines.get(firstRecord);
    List<Character> left = new ArrayList<>(fitted.keySet());
    left.removeIf(
        sign -> !fits.apply(sign).get(firstRecord) || (sign == '\t' && !has(first, sign)));
    if (named == ',' && left.contains(',')) {
      for (char sign : List.of(';', '|')) {
        if (first.indexOf(sign) > first.indexOf(',')
            && exceeds(fits.apply(sign), fits.apply(','))) {
          throw inDoubt(List.of(',', sign));
        }
      }
      left.removeIf(sign -> sign == ' ' || first.indexOf(sign) > first.indexOf(','));
      // One tab may be part of a field.
      if (!TABS_BEFORE_COMMA.matcher(first).lookingAt()
          && !exceeds(fits.apply('\t'), fits.apply(','))) {
        left.remove((Character) '\t');
      }
    } else if (named == ',' && !left.contains('\t') && !fits.apply(',').isEmpty()) {
      left.add(',');
    }
    if (left.contains('\t')) {
      left.retainAll(List.of('\t', ' '));
      boolean bareNumbers =
          content.numericIds() && !content.choosesColumns() && listSeparator.isEmpty();
      boolean twoTabs = first.indexOf('\t') < first.stripTrailing().lastIndexOf('\t');
      if (left.contains(' ') && bareNumbers && (!twoTabs || content.kind() == Kind.VECTORS)) {
        return ' ';
      } else if (twoTabs || lines.stream().allMatch(this::isSameAtTabsAndBlanks)) {
        return '\t';
      }
    }
    // With chosen columns of text, blanks fit wherever tabs do, so that shows nothing.
    if (!(left.contains('\t') && content.choosesColumns() && !content.numericIds())) {
      List<BitSet> rivals = left.stream().map(fits).toList();
      prefer(left, sign -> rivals.stream().noneMatch(other -> exceeds(other, fits.apply(sign))));
    }
    prefer(left, sign -> any(line -> givesTwoUrls(line, sign)));
    prefer(left, sign -> content.kind() == Kind.VECTORS && endsInNumbers(first, sign));
    prefer(left, sign -> !listSeparator.equals(Optional.of(sign.toString())));
    List<String> firstWords =
        left.stream()
            .filter(this::endsFirstWords)
            .map(sign -> fieldsOf(first, sign).getFirst())
            .toList();
    // In a;b, c the comma ends the first word, and may still be part of the target.
    prefer(
        left,
        sign ->
            endsFirstWords(sign)
                || (sign > ' ' && firstWords.stream().anyMatch(word -> has(word, sign))));
    // No option may reach a job's own records, so the documented default holds there.
    prefer(
        left, sign -> sign == ' ' && content.kind() == Kind.RECORDS && !content.choosesColumns());
    char sign = left.isEmpty() ? named : left.getFirst();
    if (left.size() > 1) {
      throw inDoubt(left);
    } else if (sign > ' ' && sign != named && startsWithWords(first, sign)) {
      throw inDoubt(List.of(sign, ' '));
    }
    return sign;
  }

  /**
   * In {@code a,b,click here}, a third column that is no weight keeps the comma from fitting, and a
   * sign within that column would make one source of all before it.
   */
  private void refuseColumnsInSource(String line, char chosen) {
    if (!content.areLinks() || givesTwoUrls(line, chosen)) {
      return;
    }
    String source = fieldsOf(line, chosen).getFirst();
    for (char sign : SIGNS) {
      boolean likelier =
          sign == named || (named == ',' && chosen == ' ') || givesTwoUrls(line, sign);
      if (likelier && fieldsOf(source, sign).size() > 2 && has(source, sign)) {
        throw content.kind() == Kind.REDIRECTS
            ? inDoubt(List.of(sign, chosen))
            : new BadInputException(
                "%s: its columns depend on what separates them; add --separator %s and choose two with --columns, or add --separator %s"
                    .formatted(location, TextBinding.spell(sign), TextBinding.spell(chosen)));
      }
    }
  }

  /** Keeps those that pass, if any does. */
  private static void prefer(List<Character> signs, Predicate<Character> test) {
    List<Character> passed = signs.stream().filter(test).toList();
    if (!passed.isEmpty()) {
      signs.retainAll(passed);
    }
  }

  private static boolean exceeds(BitSet one, BitSet other) {
    return !one.equals(other) && other.stream().allMatch(one::get);
  }

  private boolean fits(String line, char sign) {
    List<String> fields = fieldsOf(withoutComment(line), sign);
    while (sign == '\t' && fields.size() > content.fields() && fields.getLast().isEmpty()) {
      fields.removeLast();
    }
    List<String> ids = FirstLines.at(fields, content.idPositions());
    if (fields.size() < 2 || (content.hasProse() && !has(line, sign) && !line.endsWith("\t"))) {
      return false;
    } else if (content.kind() == Kind.VECTORS) {
      // Other columns, such as a label, may lie between the numbers.
      return fields.stream()
              .anyMatch(field -> FirstLines.isNumber(field) || field.matches("(?s)[\\[{].*[\\]}]"))
          && fields.stream()
              .skip(1)
              .noneMatch(field -> field.matches("[-+.0-9eE]+[ \t][-+.0-9eE \t]+"));
    } else if (!IntStream.range(0, ids.size()).allMatch(at -> isId(ids.get(at), at == 1, sign))) {
      return false;
    } else if (content.choosesColumns()) {
      // A weight at the end of a line may be left out.
      int optional = content.areLinks() ? 1 : 0;
      return content.positions().stream().allMatch(at -> at < fields.size() + optional);
    }
    String last = fields.getLast();
    return switch (content.kind()) {
      case LINKS, WEIGHTED_LINKS, REDIRECTS ->
          fields.size() == 2
              || (fields.size() == 3 && (isNumber(last) || last.isEmpty() || last.equals("\\N")));
      case VALUES -> fields.size() == 2 && isNumber(last);
      case NAMES -> true;
      default -> fields.size() == content.fields();
    };
  }

  private String withoutComment(String line) {
    int sign = content.numericIds() && content.kind() != Kind.VECTORS ? line.indexOf('#') : -1;
    return sign > 0 && !content.choosesColumns() ? line.substring(0, sign) : line;
  }

  private boolean isId(String field, boolean isTarget, char sign) {
    boolean list = isTarget && listSeparator.isPresent();
    String id = list ? field.split(Pattern.quote(listSeparator.get()), -1)[0] : field;
    return id.isEmpty()
        ? list || content.hasPhrases()
        : content.numericIds() ? FirstLines.isNumber(id) : sign == named || id.indexOf('\t') < 0;
  }

  /** A decimal comma makes a bad record, and must not make the comma pass for the separator. */
  private static boolean isNumber(String field) {
    return FirstLines.isNumber(field) || DECIMAL_COMMA.matcher(field).matches();
  }

  private boolean isSameAtTabsAndBlanks(String line) {
    if (!fits(line, '\t') && !fits(line, ' ')) {
      return true;
    }
    List<String> fields = fieldsOf(line, '\t');
    List<String> words = fieldsOf(line, ' ');
    List<Integer> read =
        content.choosesColumns()
            ? content.positions()
            : IntStream.range(0, Math.max(fields.size(), words.size())).boxed().toList();
    return FirstLines.at(fields, read).equals(FirstLines.at(words, read));
  }

  private boolean givesTwoUrls(String line, char sign) {
    return content.areLinks()
        && FirstLines.at(fieldsOf(line, sign), content.idPositions()).stream()
            .allMatch(FirstLines::isUrl);
  }

  private static boolean endsInNumbers(String line, char sign) {
    return fieldsOf(line, sign).stream()
        .skip(1)
        .allMatch(field -> FirstLines.isNumber(field) || field.matches("[\\[{].*"));
  }

  private boolean endsFirstWords(char sign) {
    return sign > ' ' && lines.stream().allMatch(line -> endsFirstWord(line, sign));
  }

  /** As in {@code a, b} and {@code a | b}. */
  private static boolean endsFirstWord(String line, char sign) {
    String text = line.strip();
    int blank = text.indexOf(' ');
    return blank < 0
        || text.charAt(blank - 1) == sign
        || text.substring(blank).stripLeading().charAt(0) == sign;
  }

  /** As in {@code a b Hello, world}, where the sign may belong to a column that is not chosen. */
  private boolean startsWithWords(String line, char sign) {
    return !content.numericIds() && fieldsOf(line, sign).getFirst().contains(" ");
  }

  private boolean any(Predicate<String> test) {
    return lines.stream().anyMatch(test);
  }

  private BadInputException inDoubt(List<Character> signs) {
    boolean takesOption = content.kind() != Kind.REDIRECTS && content.kind() != Kind.VALUES;
    return new BadInputException(
        "%s: its columns depend on what separates them; %s"
            .formatted(
                location,
                takesOption
                    ? signs.stream()
                        .map(sign -> "--separator " + TextBinding.spell(sign))
                        .collect(Collectors.joining(" or ", "add ", ""))
                    : "put tabs between them, and name the file *.tsv"));
  }
}
