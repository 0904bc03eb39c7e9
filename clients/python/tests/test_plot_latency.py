import pytest
from plot_latency import create_figure, read_steps

HEADER = "system,scale,render_p99_ms,edit_p99_ms,reindex_p99_ms\r\n"


def write_steps(directory, rows):
    path = directory / "steps.csv"
    path.write_text(HEADER + rows)
    return path


def test_plots_median_range_and_limit(tmp_path):
    path = write_steps(tmp_path, "A,2,7,8,9\r\n\r\nA, 1, 3, 4, 5\r\nA,1,1,40,5\r\nA,1,2,6,5\r\n")
    edit_axes = create_figure(read_steps(path)).axes[1]
    curve, limit = edit_axes.lines
    assert curve.get_xydata().tolist() == [[1, 6], [2, 8]]
    assert edit_axes.collections[0].get_segments()[0].tolist() == [[1, 4], [1, 40]]
    assert list(limit.get_ydata()) == [20, 20]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("", "has no rows"),
        (",1,2,3,4\n", "line 2: system is missing"),
        ("A,1,2,3,4\nA,1,2,3\n", "line 3: reindex_p99_ms must be a number above 0, but is ''"),
        ("A,1,0,3,4\n", "render_p99_ms must be a number above 0, but is '0'"),
        ("A,nan,2,3,4\n", "scale must be a number above 0, but is 'nan'"),
    ],
)
def test_rejects_invalid_rows(tmp_path, rows, message):
    with pytest.raises(ValueError, match=message):
        read_steps(write_steps(tmp_path, rows))
