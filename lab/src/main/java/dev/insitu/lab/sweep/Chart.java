package dev.insitu.lab.sweep;

import dev.insitu.protocol.catalog.Plan;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Draws one axis of a sweep as SVG, with both scales logarithmic. */
public final class Chart {
  private static final int LEFT = 64;
  private static final int RIGHT = 400;
  private static final int TOP = 34;
  private static final int BOTTOM = 250;

  private final StringBuilder svg = new StringBuilder();

  private Chart() {}

  public static String draw(Sweep.Axis axis, List<Sweep.Point> points) {
    // Against the event rate, only bytes a second show whether the traffic grows with it.
    boolean perSecond = axis == Sweep.Axis.EVENT_RATE;
    return new Chart()
        .render(
            axis,
            points,
            perSecond ? "record bytes a second" : "record bytes per 1,000 events",
            point ->
                Math.log10(
                    Math.max(
                        1, perSecond ? point.bytesPerSecond() : point.bytesPerThousandEvents())));
  }

  private String render(
      Sweep.Axis axis,
      List<Sweep.Point> points,
      String title,
      ToDoubleFunction<Sweep.Point> height) {
    double[] values = points.stream().mapToDouble(Sweep.Point::value).distinct().sorted().toArray();
    double lowest = Math.floor(points.stream().mapToDouble(height).min().orElseThrow());
    double highest = Math.floor(points.stream().mapToDouble(height).max().orElseThrow()) + 1;
    DoubleUnaryOperator x =
        value ->
            LEFT
                + (RIGHT - LEFT)
                    * Math.log(value / values[0])
                    / Math.log(values[values.length - 1] / values[0]);
    DoubleUnaryOperator y =
        power -> BOTTOM - (BOTTOM - TOP) * (power - lowest) / (highest - lowest);

    add(
        "<svg xmlns='http://www.w3.org/2000/svg' width='480' height='300' font-family='sans-serif' font-size='12'>");
    add(
        "<rect width='480' height='300' fill='white'/><text x='%d' y='18' font-weight='bold'>%s</text>",
        LEFT, title);
    for (double power = lowest; power <= highest; power++) {
      add("<path d='M%d %.1f H%d' stroke='#e2e8f0'/>", LEFT, y.applyAsDouble(power), RIGHT);
      add(
          "<text x='%d' y='%.1f' text-anchor='end'>%,.0f</text>",
          LEFT - 6, y.applyAsDouble(power) + 4, Math.pow(10, power));
    }
    for (double value : values) {
      add(
          "<text x='%.1f' y='%d' text-anchor='middle'>%,.0f</text>",
          x.applyAsDouble(value), BOTTOM + 18, value);
    }
    add(
        "<text x='%d' y='%d' text-anchor='middle'>%s</text>",
        (LEFT + RIGHT) / 2, BOTTOM + 38, axis.label);
    for (Plan plan : axis.plans()) {
      String line =
          points.stream()
              .filter(point -> point.plan() == plan)
              .map(
                  point ->
                      String.format(
                          Locale.ROOT,
                          "%.1f,%.1f",
                          x.applyAsDouble(point.value()),
                          y.applyAsDouble(height.applyAsDouble(point))))
              .collect(Collectors.joining(" "));
      add("<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", line, colourOf(plan));
      add(
          "<text x='%d' y='%d' fill='%s'>%s</text>",
          RIGHT + 12,
          TOP + 12 + 18 * plan.ordinal(),
          colourOf(plan),
          plan.name().toLowerCase(Locale.ROOT));
    }
    add("</svg>");
    return svg.toString();
  }

  private static String colourOf(Plan plan) {
    return switch (plan) {
      case ADAPTIVE -> "#0b7a5b";
      case EVEN -> "#c2410c";
      case CENTRAL -> "#475569";
    };
  }

  private void add(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
