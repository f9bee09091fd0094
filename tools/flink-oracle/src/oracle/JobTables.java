package oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.table.api.TableEnvironment;

/** The tables of one job. As in Lockstep, each declaration and each distinct OPTIONS hint is a table of its own. */
final class JobTables {
    /** Of the job that is being planned. Flink creates a source while it parses the statement that reads it. */
    static volatile JobTables current;

    static final String HINTED_TABLE_KEY = "hinted-table";

    private static final String NAME = "(?<name>`[^`]+`|\\w+)";
    private static final String LITERAL = "(?:'[^']*')++";
    private static final Pattern DECLARATION = Pattern.compile("(?i)CREATE\\s+(?<temporary>TEMPORARY\\s+)?TABLE\\s+"
            + "(?<conditional>IF\\s+NOT\\s+EXISTS\\s+)?(?:[\\w`]+\\.)*" + NAME);
    private static final Pattern HINT = Pattern.compile(
            "(?i)" + NAME + "\\s*/\\*\\+\\s*OPTIONS\\s*\\((?<options>(?:[\\s=,]*+" + LITERAL + ")++)");
    private static final Pattern OPTION = Pattern.compile("(" + LITERAL + ")\\s*=\\s*(" + LITERAL + ")");

    /** Overrides refer to name, which is empty if none can. index breaks ties in the canonical order. */
    record Table(String name, String declaredName, int index) {}

    private record CatalogKey(String declaredName, boolean isTemporary) {}

    private record Hint(Table base, Map<String, String> options) {}

    private final List<JsonNode> listedTables;
    private final List<Table> tables = new ArrayList<>();
    private final Map<CatalogKey, Table> lastDeclarations = new HashMap<>();
    private final Map<Hint, Table> hintedTables = new HashMap<>();

    /** listedTables are those of the name_tables entry, if any. They precede all others in the canonical order. */
    JobTables(List<JsonNode> listedTables) {
        this.listedTables = listedTables;
    }

    /** Must precede the execution of statement. Returns it with HINTED_TABLE_KEY in each hint of a source. */
    String addTables(String statement, TableEnvironment environment) {
        String rewritten = HINT.matcher(statement).replaceAll(hint -> {
            String name = hint.group("name").replace("`", "");
            Table base = getDeclaredTable(name, List.of(environment.listTemporaryTables()).contains(name));
            if (base == null || statement.substring(0, hint.start()).matches("(?i)INSERT\\s+INTO\\s+[\\w`.]*")) {
                return "$0";
            }
            Map<String, String> options = new HashMap<>();
            OPTION.matcher(hint.group("options")).results().forEach(pair -> options.put(pair.group(1), pair.group(2)));
            Table table = hintedTables.computeIfAbsent(new Hint(base, options), unused -> addTable(name));
            return String.format("$0,'%s'='%d'", HINTED_TABLE_KEY, tables.indexOf(table));
        });
        Matcher declaration = DECLARATION.matcher(statement);
        if (declaration.lookingAt()) {
            String name = declaration.group("name").replace("`", "");
            boolean isTemporary = declaration.group("temporary") != null;
            String[] existingNames = isTemporary ? environment.listTemporaryTables() : environment.listTables();
            if (declaration.group("conditional") == null || !List.of(existingNames).contains(name)) {
                lastDeclarations.put(new CatalogKey(name, isTemporary), addTable(name));
            }
        }
        return rewritten;
    }

    Table getDeclaredTable(String declaredName, boolean isTemporary) {
        return lastDeclarations.get(new CatalogKey(declaredName, isTemporary));
    }

    /** number is the value of HINTED_TABLE_KEY. */
    Table getHintedTable(int number) {
        return tables.get(number);
    }

    /** Refuses an override that no source would apply. */
    void checkOverrides(List<WatermarkOverride> overrides) {
        for (WatermarkOverride entry : overrides) {
            if (tables.stream().noneMatch(table -> table.name().equals(entry.tableName()))) {
                throw new IllegalArgumentException("an override names the unknown table `" + entry.tableName()
                        + "`; list a hinted table and the other sources in an entry of kind 'name_tables'");
            }
        }
    }

    private Table addTable(String declaredName) {
        long occurrence = tables.stream().filter(other -> other.declaredName().equals(declaredName)).count();
        boolean keepsName = occurrence == 0
                && listedTables.stream().noneMatch(entry -> entry.required("name").asText().equals(declaredName));
        Table table = new Table(keepsName ? declaredName : "", declaredName, listedTables.size() + tables.size());
        for (JsonNode entry : listedTables) {
            if (entry.required("declared_name").asText().equals(declaredName)
                    && entry.required("occurrence").asLong() == occurrence) {
                table = new Table(entry.required("name").asText(), declaredName, listedTables.indexOf(entry));
            }
        }
        tables.add(table);
        return table;
    }
}
