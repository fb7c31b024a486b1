package io.shardgate.cli.process;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Checks the name of a host, zone or region. An empty one, as from an unset shell variable, would disable the placement checks. */
public final class LocationNameConverter implements ITypeConverter<String> {
    @Override
    public String convert(String name) {
        if (!name.matches("[A-Za-z0-9._-]{1,63}")) {
            throw new TypeConversionException(
                    "'" + name + "' must have 1 to 63 ASCII letters, digits, '.', '_' or '-'");
        }
        return name;
    }
}
