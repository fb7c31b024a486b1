package io.shardgate.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that identifies a record component, an enum constant, or a record of a sealed interface in messages and
 * files. Names and declaration order are not part of the format. A released number never changes its meaning.
 *
 * <p>A component that the writer did not know is read as 0, false, empty or null, so that value must be safe. A new
 * component of an enum or record type must therefore be {@code @Nullable}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Tag {
    /** A positive number that is unique in its record, enum or outermost sealed interface. */
    int value();

    /**
     * The first format level at which this record, constant or nonzero component may be stored. A component that an earlier
     * release can skip without a different decision keeps the default.
     */
    int level() default 2;
}
