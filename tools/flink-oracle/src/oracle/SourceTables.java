package oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;

/**
 * Gives each source of one job the name that its overrides use, and the index that breaks ties in the canonical order.
 * As in Lockstep, each declaration and each distinct OPTIONS hint is a table of its own.
 */
final class SourceTables {
    private static final String NAME = "(`[^`]+`|\\w+)";
    private static final String LITERAL = "(?:'[^']*')++";
    private static final Pattern DECLARATION = Pattern.compile(
            "(?i)^CREATE\\s+(?:TEMPORARY\\s+)?TABLE\\s+(?:IF\\s+NOT\\s+EXISTS\\s+)?(?:[\\w`]+\\.)*" + NAME);
    private static final Pattern HINT = Pattern.compile(
            "(?i)" + NAME + "\\s*/\\*\\+\\s*OPTIONS\\s*\\(((?:" + LITERAL + "|[\\s=,])++)");
    private static final Pattern OPTION = Pattern.compile("(" + LITERAL + ")\\s*=\\s*(" + LITERAL + ")");

    private record Table(String name, String declaredName, int index) {
        String formatOptions() {
            return String.format("'table-name'='%s','table-index'='%d'", name.replace("'", "''"), index);
        }
    }

    private record Hint(Table base, Map<String, String> options) {}

    private final JsonNode listedTables;
    private final List<Table> tables = new ArrayList<>();
    private final Map<String, Table> lastDeclarations = new HashMap<>();
    private final Map<Hint, Table> hintedTables = new HashMap<>();

    /** listedTables is the array of the name_tables entry, or an empty node. */
    SourceTables(JsonNode listedTables) {
        this.listedTables = listedTables;
    }

    /** Returns the connector options that identify the source which statement declares. */
    String declareTable(String statement) {
        String declaredName = DECLARATION.matcher(statement).results().findFirst().orElseThrow().group(1).replace("`", "");
        lastDeclarations.put(declaredName, addTable(declaredName));
        return lastDeclarations.get(declaredName).formatOptions();
    }

    /** Adds those options to each OPTIONS hint of a source. */
    String rewriteHints(String statement) {
        return HINT.matcher(statement).replaceAll(hint -> {
            Table base = lastDeclarations.get(hint.group(1).replace("`", ""));
            if (base == null) {
                return "$0";
            }
            Map<String, String> options = new TreeMap<>();
            OPTION.matcher(hint.group(2)).results().forEach(option -> options.put(option.group(1), option.group(2)));
            Table table = hintedTables.computeIfAbsent(new Hint(base, options), unused -> addTable(base.declaredName()));
            return "$0," + Matcher.quoteReplacement(table.formatOptions());
        });
    }

    /** Refuses an override that no source would apply. */
    void checkOverrides(List<WatermarkOverride> overrides) {
        for (WatermarkOverride entry : overrides) {
            if (tables.stream().noneMatch(table -> table.name().equals(entry.tableName()))) {
                throw new IllegalArgumentException("the job has no source `" + entry.tableName()
                        + "`; a redeclared or hinted table needs a name_tables entry");
            }
        }
    }

    /** The listed tables precede the others. */
    private Table addTable(String declaredName) {
        long occurrence = tables.stream().filter(other -> other.declaredName().equals(declaredName)).count();
        Table table = new Table(declaredName, declaredName, listedTables.size() + tables.size());
        for (int index = 0; index < listedTables.size(); index++) {
            JsonNode entry = listedTables.get(index);
            if (entry.required("declared_name").asText().equals(declaredName)
                    && entry.required("occurrence").asLong() == occurrence) {
                table = new Table(entry.required("name").asText(), declaredName, index);
            }
        }
        tables.add(table);
        return table;
    }
}
