package tessera.formats.records;

import static tessera.formats.records.FirstLines.fieldsOf;
import static tessera.formats.records.FirstLines.has;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.core.input.Dialect;
import tessera.formats.records.Content.Kind;

/**
 * Finds the separator of some lines, when no option names one. A separator <em>fits</em> a line if
 * it gives a record. The lines decide together, so an odd one is at worst a bad record. If two
 * separators fit them and give other records, they are refused.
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

  /** Among this many lines that two signs fit, one more for either may be a bad record. */
  private static final int LINES_PER_ODD_ONE = 16;

  private static final Pattern TABS_BEFORE_COMMA =
      Pattern.compile("\"[^\"]*+\"\t[^,]|[^\",\t]++\t(\"|\\w++://|[^,\t]*+\t)");
  private static final Pattern TWO_NAMES =
      Pattern.compile("\"?[A-Za-z_]+\"?([;|\t])\"?[A-Za-z_]+\"?");

  /** With a decimal comma it is a bad record, which must not make the comma a separator. */
  private static final Pattern WEIGHT = Pattern.compile("[-+]?[0-9]+,[0-9]+|\\\\N|");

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
    boolean onlyBlanks = content.needsSeveralFields() && has(header, ' ') && having(named) == 0;
    return SIGNS.stream()
        .filter(sign -> has(header, sign) && (lines.isEmpty() || having(sign) > 0))
        .min(Comparator.comparingInt(header::indexOf))
        .orElse(onlyBlanks && named == ',' ? ' ' : named);
  }

  /**
   * For one file of an input: the input's separator, unless the file's lines as a whole show
   * another writer. Text ids may hold any sign, so one line cannot, and in a crawl it takes two
   * URLs.
   */
  char inPlaceOf(char usual, boolean amongUrls) {
    char own = betweenFields(Optional.of(usual));
    boolean isShown =
        (!amongUrls || most(line -> givesTwoUrls(line, own)))
            && (lines.size() > 1 || content.numericIds() || own == ' ' || own == '\t');
    return isShown && fitting(own) >= fitting(usual) ? own : usual;
  }

  /**
   * For lines without a header.
   *
   * @param usual settles a doubt
   */
  char betweenFields(Optional<Character> usual) {
    if (lines.isEmpty()) {
      return usual.orElse(named);
    } else if (!content.needsSeveralFields()) {
      return named == ' ' && content.choosesColumns() && isUsual('\t') ? '\t' : named;
    } else if (isHive()) {
      return Dialect.HIVE;
    } else if (content.kind() == Kind.ROWS || (named == '\t' && having('\t') > 0)) {
      return named;
    }
    List<Character> left = new ArrayList<>(SIGNS);
    if (!content.hasProse()) {
      left.add(' ');
      // A line without tabs is split at spaces, so a few tabs show nothing unless they are needed.
      // After a link between spaces, one may set off a note.
      boolean mayBeNotes = content.areLinks() && !hasTab(lines.getFirst());
      left.removeIf(
          sign -> sign == '\t' && !isUsual(sign) && (mayBeNotes || fitting(sign) <= fitting(' ')));
    }
    long best = left.stream().mapToLong(this::fitting).max().orElseThrow();
    if (best == 0
        || (2 * best < lines.size()
            && (content.kind() == Kind.RECORDS || (named > ' ' && isUsual(named))))) {
      // The message about a line that nothing fits should still name its fields.
      Predicate<String> plain =
          line -> SIGNS.stream().allMatch(sign -> has(line, sign) == isUsual(sign));
      return isUsual(named)
          ? named
          : afterName(lines.stream().filter(plain).findFirst().orElse(""));
    }
    left.removeIf(sign -> 2 * fitting(sign) < best);
    prefer(left, sign -> most(line -> fits(line, sign) && givesTwoUrls(line, sign)));
    Predicate<String> needsTab = line -> left.contains('\t') && hasTab(line) && fits(line, '\t');
    String typical =
        lines.stream()
            .max(
                Comparator.comparingLong(
                        (String line) -> left.stream().filter(sign -> fits(line, sign)).count())
                    .thenComparing(needsTab::test))
            .orElseThrow();
    left.removeIf(
        sign -> sign == '\t' ? !needsTab.test(typical) && left.size() > 1 : !fits(typical, sign));
    char sign = soleFit(left, typical, usual);
    refuseColumnsInSource(typical, sign);
    return sign;
  }

  /** An id may hold Hive's sign, and a field of Hive's text may hold commas and spaces. */
  private boolean isHive() {
    Predicate<String> hive =
        line -> has(line, Dialect.HIVE) && !has(line, '\t') && !givesTwoUrls(line, ' ');
    long hives = count(hive);
    // A page without links has no separator.
    if (hives
        <= count(
            hive.negate()
                .and(line -> content.kind() != Kind.ROWS || has(line, ' ') || has(line, '\t')))) {
      return false;
    }
    for (char sign : SIGNS) {
      if (named == ','
          ? having(sign) == lines.size()
          : hives < lines.size() && fitting(sign) == lines.size()) {
        throw inDoubt(List.of(sign, Dialect.HIVE));
      }
    }
    return true;
  }

  /** Of the signs that fit most lines, and this one. */
  private char soleFit(List<Character> left, String line, Optional<Character> usual) {
    if (named == ',' && left.contains(',')) {
      for (char sign : List.of(';', '|')) {
        if (line.indexOf(sign) > line.indexOf(',') && exceeds(sign, ',')) {
          throw inDoubt(List.of(',', sign));
        }
      }
      left.removeIf(sign -> sign == ' ' || line.indexOf(sign) > line.indexOf(','));
      // One tab may be part of a field.
      if (!TABS_BEFORE_COMMA.matcher(line).lookingAt() && !exceeds('\t', ',')) {
        left.remove((Character) '\t');
      }
    }
    if (left.contains('\t')) {
      left.retainAll(List.of('\t', ' '));
      boolean bareNumbers =
          content.numericIds() && !content.choosesColumns() && listSeparator.isEmpty();
      boolean twoTabs = line.indexOf('\t') < line.stripTrailing().lastIndexOf('\t');
      boolean blanks =
          twoTabs
              ? content.kind() == Kind.VECTORS && bareNumbers
              : bareNumbers || exceeds(' ', '\t');
      if (blanks && left.contains(' ')) {
        return ' ';
      } else if (twoTabs || lines.stream().allMatch(this::isSameAtTabsAndBlanks)) {
        return '\t';
      }
    }
    // With chosen columns of text, blanks fit wherever tabs do, so that shows nothing.
    if (!(left.contains('\t') && content.choosesColumns() && !content.numericIds())) {
      List<Character> rivals = List.copyOf(left);
      prefer(left, sign -> rivals.stream().noneMatch(other -> exceeds(other, sign)));
    }
    prefer(
        left, sign -> count(each -> givesTwoUrls(each, sign)) > lines.size() / LINES_PER_ODD_ONE);
    prefer(left, sign -> content.kind() == Kind.VECTORS && endsInNumbers(line, sign));
    prefer(left, sign -> !listSeparator.equals(Optional.of(sign.toString())));
    List<String> firstWords =
        left.stream()
            .filter(this::endsFirstWords)
            .map(sign -> fieldsOf(line, sign).getFirst())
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
    prefer(left, sign -> usual.equals(Optional.of(sign)));
    char sign = left.getFirst();
    if (left.size() > 1) {
      throw inDoubt(left);
    } else if (sign > ' '
        && sign != usual.orElse(named)
        && sign != named
        && !content.numericIds()
        && most(each -> fieldsOf(each, sign).getFirst().contains(" "))) {
      // As in "a b Hello, world", the sign may belong to a column that is not chosen.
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
      if (likelier && isUsual(sign) && fieldsOf(source, sign).size() > 2 && has(source, sign)) {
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

  private boolean exceeds(char one, char other) {
    long fitted = fitting(other);
    return fitting(one) - fitted > fitted / LINES_PER_ODD_ONE;
  }

  private long fitting(char sign) {
    return count(line -> fits(line, sign));
  }

  private boolean fits(String line, char sign) {
    int comment = content.numericIds() && content.kind() != Kind.VECTORS ? line.indexOf('#') : -1;
    List<String> fields =
        fieldsOf(
            comment > 0 && !content.choosesColumns() ? line.substring(0, comment) : line, sign);
    while (sign == '\t' && fields.size() > content.fields() && fields.getLast().isEmpty()) {
      fields.removeLast();
    }
    List<String> ids = content.idsIn(fields);
    if (fields.size() < 2 || (content.hasProse() && !has(line, sign) && !line.endsWith("\t"))) {
      return false;
    } else if (content.kind() == Kind.VECTORS) {
      // Other columns, such as a label, may lie between the numbers.
      return fields.stream().anyMatch(field -> isElements(field, sign))
          && !fields.getFirst().contains("\t")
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
    boolean isWeight = FirstLines.isNumber(last) || WEIGHT.matcher(last).matches();
    return switch (content.kind()) {
      case LINKS, WEIGHTED_LINKS, REDIRECTS ->
          fields.size() == 2 || (fields.size() == 3 && isWeight);
      case VALUES -> fields.size() == 2 && isWeight;
      case NAMES, ROWS -> true;
      default -> fields.size() == content.fields();
    };
  }

  /** A number, or all of a vector: in brackets or, after a tab, without them. */
  private static boolean isElements(String field, char sign) {
    return FirstLines.isNumber(field)
        || field.matches("(?s)[\\[{].*[\\]}]")
        || (sign == '\t' && field.matches("[-+.0-9eE]+,[-+.0-9eE, ]+"));
  }

  private boolean isId(String field, boolean isTarget, char sign) {
    boolean list = isTarget && listSeparator.isPresent();
    String id = list ? field.split(Pattern.quote(listSeparator.get()), -1)[0] : field;
    if (sign == '\t'
        && !isTarget
        && content.areLinks()
        && id.matches("\\S+://\\S* +https?://\\S*")) {
      return false;
    }
    return id.isEmpty()
        ? list || content.hasPhrases()
        : content.numericIds() ? FirstLines.isNumber(id) : sign == named || id.indexOf('\t') < 0;
  }

  private boolean isSameAtTabsAndBlanks(String line) {
    if (!fits(line, '\t') || !fits(line, ' ')) {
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
        && content.idsIn(fieldsOf(line, sign)).stream().allMatch(FirstLines::isUrl);
  }

  private static boolean endsInNumbers(String line, char sign) {
    return fieldsOf(line, sign).stream().skip(1).allMatch(field -> isElements(field, sign));
  }

  /** As in {@code a, b} and {@code a | b}. */
  private boolean endsFirstWords(char sign) {
    String quoted = Pattern.quote(Character.toString(sign));
    Pattern padded = Pattern.compile("(?s)[^ ]*|[^ ]*(%1$s | +%1$s).*".formatted(quoted));
    return sign > ' '
        && count(line -> !padded.matcher(line.strip()).matches())
            <= lines.size() / LINES_PER_ODD_ONE;
  }

  /** After a page without links it ends the line. */
  private boolean hasTab(String line) {
    return has(listSeparator.isPresent() ? line + "_" : line, '\t');
  }

  private long having(char sign) {
    return count(line -> sign == '\t' ? hasTab(line) : has(line, sign));
  }

  private boolean isUsual(char sign) {
    return 2 * having(sign) >= lines.size();
  }

  private boolean most(Predicate<String> test) {
    return FirstLines.most(lines, test);
  }

  private long count(Predicate<String> test) {
    return lines.stream().filter(test).count();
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
